package main

import (
	"context"
	"fmt"
	"log"
	"strconv"
	"strings"
	"time"

	"github.com/IBM/sarama"
)

func saramaProduce(address, codec, label string, count int) {
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	if codec != "default" {
		check(config.Producer.Compression.UnmarshalText([]byte(codec)))
	}
	producer, err := sarama.NewAsyncProducer([]string{address}, config)
	check(err)
	defer producer.Close()
	go func() {
		for number := range count {
			key, bytes := sarama.StringEncoder(strconv.Itoa(number)), sarama.ByteEncoder(value(label, number))
			producer.Input() <- &sarama.ProducerMessage{Topic: "payments", Key: key, Value: bytes}
			if number%50 == 49 {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}()
	for range count {
		select {
		case sent := <-producer.Successes():
			fmt.Println(sent.Partition, sent.Offset, string(sent.Value.(sarama.ByteEncoder)))
		case failure := <-producer.Errors():
			log.Fatal(failure)
		}
	}
}

type printer struct{}

func (printer) Setup(session sarama.ConsumerGroupSession) error {
	if len(session.Claims()) > 0 {
		fmt.Println("assigned")
	}
	return nil
}

func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		session.MarkMessage(message, "")
		fmt.Println(message.Partition, message.Offset, string(message.Value))
	}
	return nil
}

func saramaSend(address string) {
	producer, err := sarama.NewSyncProducer(strings.Split(address, ","), nil)
	check(err)
	defer producer.Close()
	eachInput(func(topic, key string, value []byte) {
		partition, offset, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Key: sarama.StringEncoder(key), Value: sarama.ByteEncoder(value)})
		check(err)
		fmt.Println(partition, offset, key)
	})
}

func saramaConsume(ctx context.Context, address, group string, topics []string) {
	config := sarama.NewConfig()
	config.Consumer.Offsets.Initial = sarama.OffsetOldest
	consumer, err := sarama.NewConsumerGroup(strings.Split(address, ","), group, config)
	check(err)
	defer consumer.Close()
	// It returns at each rebalance, and with an error when its coordinator goes.
	for ctx.Err() == nil {
		if err := consumer.Consume(ctx, topics, printer{}); err != nil {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}
