package main

import (
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// nativeSettings are for a client of a ledger that serves its topics itself.
func nativeSettings() []kgo.Opt {
	return []kgo.Opt{
		kgo.ProducerBatchCompression(kgo.Lz4Compression()),
		kgo.ProducerLinger(5 * time.Millisecond),
		// A full buffer would hold up the partitions of healthy nodes too.
		kgo.MaxBufferedRecords(1_000_000),

		// franz-go leaves a node as soon as the metadata omits it. So it asks often, and keeps its
		// long timeouts for produce and fetch, which then never repeat a request that is only slow.
		kgo.MetadataMinAge(10 * time.Millisecond),
		kgo.MetadataMaxAge(50 * time.Millisecond),
		// A request for metadata may itself go to a silent node.
		kgo.RequestTimeoutOverhead(150 * time.Millisecond),
		kgo.DialTimeout(50 * time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return 10 * time.Millisecond }),
		// Retries now come so fast that the usual few would not outlast a failover. A consumer
		// whose heartbeats run out of them gives up its partitions.
		kgo.RequestRetries(3000),
		kgo.UnknownTopicRetries(-1),
	}
}
