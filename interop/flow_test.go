//go:build interop

package interop

import (
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// flow sends a numbered datagram every millisecond between two hosts.
type flow struct {
	*workspace
	sender, receiver         *net.UDPConn
	sentNumber, latestNumber atomic.Uint64
	isStopped                atomic.Bool
	goroutines               sync.WaitGroup
	// The results count from the first datagram that arrives, and may be read after stopFlow.
	receivedCount, lostCount int
	longestOutage            time.Duration
}

func startFlow(source, destination *host, sourceIP, destinationIP string) *flow {
	f := &flow{workspace: source.workspace}
	target := &net.UDPAddr{IP: net.ParseIP(destinationIP), Port: 9}
	defer destination.enterNamespace()()
	f.receiver = testutil.Must(net.ListenUDP("udp", target))
	require.NoError(f.t, f.receiver.SetReadBuffer(4<<20))
	defer source.enterNamespace()()
	f.sender = testutil.Must(net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(sourceIP)}))
	f.goroutines.Go(func() {
		for ; !f.isStopped.Load() && f.t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = f.sender.WriteTo(binary.BigEndian.AppendUint64(nil, f.sentNumber.Add(1)), target) // An error counts as a loss.
		}
		_ = f.sender.Close()
		_ = f.receiver.Close()
	})
	f.goroutines.Go(f.receiveDatagrams)
	f.waitForDelivery()
	return f
}

func (f *flow) receiveDatagrams() {
	var firstNumber uint64
	for buffer, receivedAt := make([]byte, 8), time.Now(); ; receivedAt = time.Now() {
		if _, err := f.receiver.Read(buffer); err != nil {
			f.lostCount = int(f.latestNumber.Load()-firstNumber+1) - f.receivedCount
			return
		}
		number := binary.BigEndian.Uint64(buffer)
		latestNumber := f.latestNumber.Load()
		if firstNumber == 0 {
			firstNumber = number
		} else if number > latestNumber+1 {
			f.longestOutage = max(f.longestOutage, time.Since(receivedAt))
		}
		f.receivedCount++
		f.latestNumber.Store(max(number, latestNumber))
	}
}

// waitForDelivery returns when a datagram sent after the call has arrived.
func (f *flow) waitForDelivery() {
	f.t.Helper()
	number := f.sentNumber.Load() + 10
	testutil.WaitUntil(f.t, convergenceTimeout, "datagrams arrive", func() bool { return f.latestNumber.Load() > number })
}

func (f *flow) stopFlow() *flow {
	f.t.Helper()
	f.waitForDelivery()
	f.isStopped.Store(true)
	f.goroutines.Wait()
	f.t.Logf("%d datagrams arrived and %d were lost; the longest outage took %s", f.receivedCount, f.lostCount, f.longestOutage)
	return f
}
