package main

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// serveSlowly answers as a node whose ledger needs 400 ms for each request.
func serveSlowly(conn net.Conn) {
	defer conn.Close()
	for {
		var size uint32
		if binary.Read(conn, binary.BigEndian, &size) != nil {
			return
		}
		request := make([]byte, size)
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		response := kmsg.ResponseForKey(int16(binary.BigEndian.Uint16(request)))
		response.SetVersion(int16(binary.BigEndian.Uint16(request[2:])))
		if versions, ok := response.(*kmsg.ApiVersionsResponse); ok {
			for key := range int16(30) {
				versions.ApiKeys = append(versions.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key, MaxVersion: 1})
			}
		} else {
			time.Sleep(400 * time.Millisecond)
		}
		frame := response.AppendTo(request[4:8:8])
		conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
	}
}

func TestNativeSettingsWaitForASlowLedger(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serveSlowly(conn)
		}
	}()
	for _, key := range []kmsg.Key{kmsg.InitProducerID, kmsg.OffsetFetch, kmsg.OffsetCommit} {
		client, err := kgo.NewClient(append(nativeSettings(), kgo.SeedBrokers(listener.Addr().String()))...)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		// Only a failing test waits this long.
		for deadline := time.Now().Add(3 * time.Minute); ; {
			_, err := client.SeedBrokers()[0].Request(context.Background(), key.Request())
			if err == nil {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("%s never got its answer: %v", key.Name(), err)
			}
		}
	}
}
