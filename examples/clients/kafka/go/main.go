// The Kafka client franz-go, for `ledgerline bench --client-program`.
package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

type partition struct {
	topic string
	index int32
}

type source struct {
	partition
	producer *kgo.Client
}

var (
	out     = bufio.NewWriterSize(os.Stdout, 1<<16)
	outLock sync.Mutex
)

func main() {
	in := bufio.NewScanner(os.Stdin)
	in.Buffer(make([]byte, 1<<16), 1<<21)
	in.Scan()
	brokers := kgo.SeedBrokers(strings.Split(in.Text(), ",")...)
	sources, routes := map[string]source{}, map[partition]string{}
	producers, starts := map[int]*kgo.Client{}, map[string]map[int32]kgo.Offset{}
	for in.Scan() && in.Text() != "" {
		var route, events, results string
		var index int32
		var start int64
		var producer int
		if _, err := fmt.Sscan(in.Text(), &route, &events, &results, &index, &start, &producer); err != nil {
			log.Fatal(err)
		}
		if producers[producer] == nil {
			producers[producer] = connect(brokers, kgo.RecordPartitioner(kgo.ManualPartitioner()))
		}
		if starts[results] == nil {
			starts[results] = map[int32]kgo.Offset{}
		}
		sources[route] = source{partition{events, index}, producers[producer]}
		routes[partition{results, index}], starts[results][index] = route, kgo.NewOffset().At(start)
	}

	go consume(connect(brokers, kgo.ConsumePartitions(starts)), routes)
	go func() {
		for range time.Tick(time.Millisecond) {
			say(func() { out.Flush() })
		}
	}()
	for in.Scan() {
		route, event, _ := bytes.Cut(bytes.Clone(in.Bytes()), []byte(" "))
		source := sources[string(route)]
		record := &kgo.Record{Topic: source.topic, Partition: source.index, Value: event}
		source.producer.Produce(context.Background(), record, func(_ *kgo.Record, err error) {
			if err != nil {
				log.Fatal(err)
			}
			say(func() { out.Write(route); out.WriteByte('\n') })
		})
	}
}

func connect(options ...kgo.Opt) *kgo.Client {
	if os.Args[len(os.Args)-1] != "--untuned" {
		options = append(settings(), options...)
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		log.Fatal(err)
	}
	return client
}

// The client mends whatever errors a poll reports, and a result that never comes fails the run.
func consume(client *kgo.Client, routes map[partition]string) {
	for {
		client.PollFetches(context.Background()).EachPartition(func(fetched kgo.FetchTopicPartition) {
			prefix := routes[partition{fetched.Topic, fetched.Partition}] + " "
			say(func() {
				for _, record := range fetched.Records {
					out.WriteString(prefix)
					out.Write(record.Value)
					out.WriteByte('\n')
				}
			})
		})
		say(func() { out.Flush() })
	}
}

func say(write func()) {
	outLock.Lock()
	defer outLock.Unlock()
	write()
}
