package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

func franzProduce(address, codec, label string, count int) {
	options := []kgo.Opt{kgo.SeedBrokers(address)}
	if codec != "default" {
		options = append(options, kgo.ProducerBatchCompression(map[string]kgo.CompressionCodec{
			"gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(),
			"lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
		}[codec]))
	}
	client, err := kgo.NewClient(options...)
	check(err)
	defer client.Close()
	for number := range count {
		record := &kgo.Record{Topic: "payments", Key: []byte(strconv.Itoa(number)), Value: value(label, number)}
		client.Produce(context.Background(), record, func(record *kgo.Record, err error) {
			check(err)
			fmt.Println(record.Partition, record.Offset, string(record.Value))
		})
		if number%50 == 49 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	check(client.Flush(context.Background()))
}

func franzSend(address string) {
	client, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(address, ",")...))
	check(err)
	defer client.Close()
	eachInput(func(topic, key string, value []byte) {
		client.Produce(context.Background(), &kgo.Record{Topic: topic, Key: []byte(key), Value: value}, func(record *kgo.Record, err error) {
			check(err)
			fmt.Println(record.Partition, record.Offset, key)
		})
	})
	check(client.Flush(context.Background()))
}

func franzConsume(ctx context.Context, address, group string, topics []string) {
	client, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(address, ",")...), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topics...),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, nil)),
		kgo.OnPartitionsAssigned(func(_ context.Context, _ *kgo.Client, added map[string][]int32) {
			if len(added) > 0 {
				fmt.Println("assigned")
			}
		}))
	check(err)
	defer client.Close()
	for ctx.Err() == nil {
		client.PollFetches(ctx).EachRecord(func(record *kgo.Record) {
			fmt.Println(record.Partition, record.Offset, string(record.Value))
		})
	}
	check(client.CommitUncommittedOffsets(context.Background()))
}
