// franz-go and Sarama, with their default settings. Clients.java describes the arguments and the
// output; the client's name comes before them.
package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
)

type client struct {
	produce func(address, codec, label string, count int)
	send    func(address string)
	consume func(ctx context.Context, address, group string, topics []string)
}

func main() {
	chosen := map[string]client{
		"franz-go": {franzProduce, franzSend, franzConsume},
		"sarama":   {saramaProduce, saramaSend, saramaConsume},
	}[os.Args[1]]
	address := os.Args[3]
	if os.Args[2] == "consume" {
		ctx, stop := context.WithCancel(context.Background())
		go func() {
			io.Copy(io.Discard, os.Stdin)
			stop()
		}()
		topics := append(os.Args[5:], "payments.results")[0]
		chosen.consume(ctx, address, os.Args[4], strings.Split(topics, ","))
		return
	}
	if os.Args[2] == "send" {
		chosen.send(address)
		return
	}
	count, err := strconv.Atoi(os.Args[5])
	check(err)
	for _, codec := range os.Args[6:] {
		chosen.produce(address, codec, os.Args[4]+codec, count)
	}
}

func eachInput(send func(topic, key string, value []byte)) {
	input := bufio.NewScanner(os.Stdin)
	input.Buffer(nil, 4<<20)
	for input.Scan() {
		words := strings.Split(input.Text(), " ")
		value, err := hex.DecodeString(words[2])
		if words[2] == "null" {
			value, err = nil, nil
		}
		check(err)
		send(words[0], words[1], value)
	}
}

func value(label string, number int) []byte {
	return fmt.Appendf(nil, "%s:%0100d", label, number)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
