package main

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// nativeSettings are for a client of a ledger that serves its topics itself.
func nativeSettings() []kgo.Opt {
	// For TLS, put this into a tls.Dialer. kgo.DialTLSConfig cannot be combined with kgo.Dialer.
	dialer := &net.Dialer{Timeout: 50 * time.Millisecond}
	patience := &ledgerPatience{connect: dialer.DialContext}
	return []kgo.Opt{
		kgo.ProducerBatchCompression(kgo.Lz4Compression()),
		kgo.ProducerLinger(5 * time.Millisecond),
		// A full buffer would hold up the partitions of healthy nodes too.
		kgo.MaxBufferedRecords(1_000_000),

		// franz-go leaves a node as soon as the metadata omits it. So it asks often, and keeps its
		// long timeouts for produce and fetch, which then never repeat a request that is only slow.
		kgo.MetadataMinAge(10 * time.Millisecond),
		kgo.MetadataMaxAge(50 * time.Millisecond),
		// A request for metadata may itself go to a silent node.
		kgo.RequestTimeoutOverhead(120 * time.Millisecond),
		kgo.Dialer(patience.dial),
		kgo.WithHooks(patience),
		// A few quick tries find a live node. More would let commits that time out at a slow ledger
		// hog their connection, which a partition that has moved needs before it is read again.
		kgo.RetryBackoffFn(func(tries int) time.Duration {
			if tries <= 4 {
				return 10 * time.Millisecond
			}
			return time.Second
		}),
		// A consumer whose heartbeats run out of retries gives up its partitions.
		kgo.RequestRetries(3000),
		kgo.UnknownTopicRetries(-1),
	}
}

// franz-go has one timeout for metadata, which a node answers at once, and for commits, which wait for
// the ledger. ledgerPatience gives each of the latter twice the time that the last one took or was
// allowed, if that is more. So they get through to a slow ledger, and a fast one fails over as quickly.
type ledgerPatience struct {
	connect     func(ctx context.Context, network, address string) (net.Conn, error)
	nanoseconds atomic.Int64
}

const mostLedgerPatience = 10 * time.Second

func waitsForLedger(key kmsg.Key) bool {
	switch key {
	case kmsg.InitProducerID, kmsg.OffsetCommit, kmsg.OffsetFetch, kmsg.ListOffsets,
		kmsg.OffsetForLeaderEpoch, kmsg.DescribeGroups, kmsg.ListGroups:
		return true
	}
	return false
}

func (p *ledgerPatience) OnBrokerRead(_ kgo.BrokerMetadata, key int16, _ int, queued, read time.Duration, err error) {
	if waitsForLedger(kmsg.Key(key)) && (err == nil || errors.Is(err, os.ErrDeadlineExceeded)) {
		p.nanoseconds.Store(int64(min(2*(queued+read), mostLedgerPatience)))
	}
}

func (p *ledgerPatience) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := p.connect(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &patientConn{Conn: conn, patience: p}, nil
}

type patientConn struct {
	net.Conn
	patience *ledgerPatience
	// No read times out before this.
	earliest atomic.Pointer[time.Time]
}

// Each write is one request: its size, its key, and the rest.
func (c *patientConn) Write(request []byte) (int, error) {
	if len(request) >= 6 && waitsForLedger(kmsg.Key(binary.BigEndian.Uint16(request[4:]))) {
		earliest := time.Now().Add(time.Duration(c.patience.nanoseconds.Load()))
		c.earliest.Store(&earliest)
	}
	return c.Conn.Write(request)
}

// A deadline that has passed cancels a read, and so must stay.
func (c *patientConn) SetReadDeadline(deadline time.Time) error {
	if earliest := c.earliest.Load(); earliest != nil && deadline.After(time.Now()) && deadline.Before(*earliest) {
		deadline = *earliest
	}
	return c.Conn.SetReadDeadline(deadline)
}
