// franz-go, with default settings, as a client of native.py: `produce|group ADDRESSES NAME`.
package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func tell(what string, words ...any) {
	fmt.Println(append([]any{what, time.Now().UnixMilli()}, words...)...)
}

func produce(options ...kgo.Opt) {
	client := must(kgo.NewClient(options...))
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 4<<20)
	for lines.Scan() {
		words := strings.Split(lines.Text(), " ")
		record := &kgo.Record{Topic: words[0], Key: []byte(words[1]), Value: must(hex.DecodeString(words[3]))}
		record.Timestamp = time.UnixMilli(must(strconv.ParseInt(words[2], 10, 64)))
		record.Headers = []kgo.RecordHeader{{Key: "key", Value: record.Key}}
		client.Produce(context.Background(), record, func(at *kgo.Record, err error) {
			if err != nil {
				tell("failed", words[1], err)
			} else {
				tell("acked", at.Topic, at.Partition, at.Offset, words[1])
			}
		})
	}
	must(0, client.Flush(context.Background()))
}

func consume(options ...kgo.Opt) {
	client := must(kgo.NewClient(append(options,
		kgo.ConsumeTopics("transfers", "payments", "refunds", "transfers.results", "payments.results", "refunds.results"),
		kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, given map[string][]int32) {
			for topic, partitions := range given {
				for _, partition := range partitions {
					tell("assigned", topic, partition)
				}
			}
		}))...))
	ctx, stop := context.WithCancel(context.Background())
	go func() { io.Copy(io.Discard, os.Stdin); stop() }()
	for ctx.Err() == nil {
		fetches := client.PollFetches(ctx)
		fetches.EachError(func(topic string, partition int32, err error) {
			// It ends its session whenever it reaches no broker for a while, and then joins again.
			if session := new(kgo.ErrGroupSession); ctx.Err() == nil && !errors.As(err, &session) {
				tell("failed", topic, partition, err)
			}
		})
		fetches.EachRecord(func(at *kgo.Record) {
			tell("read", at.Topic, at.Partition, at.Offset, crc32.ChecksumIEEE(at.Value))
		})
	}
}

func main() {
	seeds := kgo.SeedBrokers(strings.Split(os.Args[2], ",")...)
	logger := kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelWarn, func() string { return time.Now().Format(time.TimeOnly) }))
	if os.Args[1] == "produce" {
		produce(seeds, logger)
	} else {
		consume(seeds, logger, kgo.ConsumerGroup(os.Args[3]))
	}
}
