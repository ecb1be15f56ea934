// A closed loop of HTTP requests to the tutorial's bank: HOSTS PIDS CONNECTIONS EVENTS PADDING. No events means reads.
package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand"
	"net"
	"net/http"
	"os"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"
)

func number(s string) int { n, _ := strconv.Atoi(s); return n }
func cpu() (t int) {
	for _, p := range strings.Split(os.Args[2], ",") {
		b, _ := os.ReadFile("/proc/" + p + "/stat")
		f := strings.Fields(string(b))
		t += number(f[13]) + number(f[14])
	}
	return
}
func main() {
	hosts := strings.Split(os.Args[1], ",")
	conns, events, pad := number(os.Args[3]), number(os.Args[4]), number(os.Args[5])
	text := make([]byte, 1<<22)
	for i := range text {
		text[i] = "0123456789abcdef"[rand.Intn(16)]
	}
	var wg sync.WaitGroup
	var mu sync.Mutex
	var all []float64
	good, bad := 0, 0
	c0, t0 := cpu(), time.Now()
	for c := 0; c < conns; c++ {
		wg.Add(1)
		go func(host string) {
			defer wg.Done()
			s, err := net.Dial("tcp", host)
			if err != nil {
				panic(err)
			}
			r, d := bufio.NewReader(s), rand.New(rand.NewSource(rand.Int63()+time.Now().UnixNano()))
			var body []byte
			var answer bytes.Buffer
			for time.Since(t0) < 4*time.Second {
				body = body[:0]
				for e := 0; e < events; e++ {
					body = fmt.Appendf(body, `{"id":"%x","from":%d,"to":%d,"amount":%d`, d.Uint64(), d.Intn(1e6), d.Intn(1e6), d.Intn(999))
					for m := 0; m < pad; m++ {
						at := d.Intn(1<<22 - 16)
						body = append(append(append(body, `,"some_other_member_`...), byte('a'+m), '"', ':', '"'), text[at:at+16]...)
						body = append(body, '"')
					}
					body = append(body, "}\n"...)
				}
				line := "POST /v1/streams/transfers/batch"
				if events == 1 {
					line = "POST /v1/streams/transfers/events"
				}
				if events == 0 {
					line = fmt.Sprint("GET /v1/tables/accounts/rows/", d.Intn(1e6))
				}
				t := time.Now()
				(&net.Buffers{fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: %s\r\nIdempotency-Key: %x\r\nContent-Length: %d\r\n\r\n", line, host, d.Uint64(), len(body)), body}).WriteTo(s)
				a, err := http.ReadResponse(r, nil)
				if err != nil {
					mu.Lock()
					bad++
					mu.Unlock()
					return
				}
				answer.Reset()
				io.Copy(&answer, a.Body)
				mu.Lock()
				if a.StatusCode == 200 {
					good++
					all = append(all, time.Since(t).Seconds()*1e3)
				} else if bad++; bad == 1 {
					fmt.Printf("%d %.100s\n", a.StatusCode, answer.String())
				}
				mu.Unlock()
			}
		}(hosts[c%len(hosts)])
	}
	wg.Wait()
	sort.Float64s(all)
	if events > 0 {
		good *= events
	}
	fmt.Printf("%v %.0f/s bad %d p50 %.1f p99 %.1f cpu %.1f\n", os.Args[3:], float64(good)/time.Since(t0).Seconds(), bad, all[len(all)/2], all[len(all)*99/100], float64(cpu()-c0)*1e4/float64(good))
}
