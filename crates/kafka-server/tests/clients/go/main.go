// franz-go and Sarama, with their default settings. Clients.java describes the arguments and the
// output; the client's name comes before them.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
)

type client struct {
	produce func(address, codec, label string, count int)
	consume func(ctx context.Context, address, group string)
}

func main() {
	chosen := map[string]client{
		"franz-go": {franzProduce, franzConsume},
		"sarama":   {saramaProduce, saramaConsume},
	}[os.Args[1]]
	address := os.Args[3]
	if os.Args[2] == "consume" {
		ctx, stop := context.WithCancel(context.Background())
		go func() {
			io.Copy(io.Discard, os.Stdin)
			stop()
		}()
		chosen.consume(ctx, address, os.Args[4])
		return
	}
	count, err := strconv.Atoi(os.Args[5])
	check(err)
	for _, codec := range os.Args[6:] {
		chosen.produce(address, codec, os.Args[4]+codec, count)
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
