// The Kafka client franz-go, for `ledgerline bench --client-program`.
package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"slices"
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

// How many consumers share a group.
const members = 2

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
	groups := map[string]string{}
	for in.Scan() && in.Text() != "" {
		var route, events, results string
		var index int32
		var start int64
		var producer int
		if _, err := fmt.Sscan(in.Text(), &route, &events, &results, &index, &start, &producer); err != nil {
			log.Fatal(err)
		}
		if words := strings.Fields(in.Text()); len(words) > 6 {
			groups[results] = words[6]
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

	if len(groups) == 0 {
		go consume(connect(brokers, kgo.ConsumePartitions(starts)), routes)
	}
	for topic, group := range groups {
		for range members {
			go consume(connect(brokers, kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic), onlyOn(routes)), routes)
		}
	}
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
	switch {
	case slices.Contains(os.Args, "--untuned"):
	case slices.Contains(os.Args, "--native"):
		options = append(nativeSettings(), options...)
	default:
		options = append(settings(), options...)
	}
	if slices.Contains(os.Args, "--verbose") {
		stamp := func() string { return time.Now().Format("15:04:05.000 ") }
		options = append(options, kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelInfo, stamp)))
	}
	client, err := kgo.NewClient(options...)
	if err != nil {
		log.Fatal(err)
	}
	return client
}

// A member leaves the partitions of the run's other parts to their own programs.
func onlyOn(routes map[partition]string) kgo.Opt {
	return kgo.OnPartitionsAssigned(func(_ context.Context, client *kgo.Client, assigned map[string][]int32) {
		for topic, indexes := range assigned {
			log.Printf("a member was assigned %d partitions of %s", len(indexes), topic)
			isOwn := func(index int32) bool { return routes[partition{topic, index}] != "" }
			client.PauseFetchPartitions(map[string][]int32{topic: slices.DeleteFunc(slices.Clone(indexes), isOwn)})
		}
	})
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
