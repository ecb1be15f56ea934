package main

import (
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

// settings are for a client that produces events, consumes results, or does both.
// franz-go is idempotent, and waits for all in-sync replicas, by default.
func settings() []kgo.Opt {
	versions := kversion.Stable()
	// From version 4 on, franz-go keeps five requests in flight, and has no option for fewer.
	// A broker serves them one at a time, so each event would wait for five rounds of fsyncs.
	versions.SetMaxKeyVersion(kmsg.Produce.Int16(), 3)
	// From version 2 on, a consumer asks a new leader whether the log was truncated, and waits a
	// second if it asks too early. Ledgerline writes a lost result again, to the same offset.
	versions.SetMaxKeyVersion(kmsg.OffsetForLeaderEpoch.Int16(), 1)
	return []kgo.Opt{
		kgo.MaxVersions(versions),
		kgo.ProducerBatchCompression(kgo.Lz4Compression()),
		kgo.ProducerLinger(5 * time.Millisecond),
		// A full buffer would hold up the partitions of healthy brokers too.
		kgo.MaxBufferedRecords(1_000_000),
		// A power cut can take the last results from Kafka. Ledgerline writes them again at the same
		// offsets, so a consumer whose offset is out of range should wait there.
		kgo.ConsumeResetOffset(kgo.NoResetOffset()),

		// Give up on a silent broker by the time that Kafka fences it, and find its successor at once.
		// Each request gets the overhead on top of its own time. With much less in all, a large one
		// to a slow broker would time out every time that it is sent.
		kgo.ProduceRequestTimeout(400 * time.Millisecond),
		kgo.FetchMaxWait(400 * time.Millisecond),
		kgo.RequestTimeoutOverhead(100 * time.Millisecond),
		kgo.DialTimeout(150 * time.Millisecond),
		kgo.MetadataMinAge(20 * time.Millisecond),
		// A deposed leader whose disk is slow may not know it yet, and gives consumers no error.
		kgo.MetadataMaxAge(250 * time.Millisecond),
		kgo.RetryBackoffFn(func(int) time.Duration { return 20 * time.Millisecond }),
		// Retries now come so fast that the usual few would not outlast a broker's restart.
		kgo.UnknownTopicRetries(-1),
	}
}
