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
		// A few quick tries find a live node. More would let commits that time out at a slow ledger
		// hog their connection, which a partition that has moved needs before it is read again.
		kgo.RetryBackoffFn(func(tries int) time.Duration {
			if tries <= 4 {
				return 10 * time.Millisecond
			}
			return time.Second
		}),
		// A consumer whose heartbeats run out of retries gives up its partitions.
		kgo.RequestRetries(3000),
		kgo.UnknownTopicRetries(-1),
	}
}
