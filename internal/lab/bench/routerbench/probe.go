package routerbench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/router"
)

const (
	probeInterval       = 2 * time.Millisecond
	probeSenderASN      = sinkASN - 1
	firstProbeOriginASN = 1_000_000
)

// probePrefix precedes the workload's prefixes.
var probePrefix = getPrefix(-1)

// probe sends numbered updates of one prefix through the router, between two sessions of its own.
// A delay counts from when an update was due, so neither coalescing nor a blocked write hides it.
type probe struct {
	mutex sync.Mutex
	// Update n is due n intervals after startTime. Those below nextNumber have arrived.
	startTime  time.Time
	nextNumber uint32
	maxDelay   time.Duration
	update     bgp.Update
}

func (p *probe) createPeers() []*syntheticPeer {
	sender := newSyntheticPeer(probeSenderASN, router.RoleCustomer)
	receiver := newSyntheticPeer(sinkASN, router.RoleProvider)
	sender.sendUpdates, receiver.handleMessage = p.sendUpdates, p.recordArrival
	sender.settings.ExportAllow = []string{probePrefix.String()}
	receiver.settings.ExportAllow = sender.settings.ExportAllow
	return []*syntheticPeer{sender, receiver}
}

func (p *probe) getDueTime(number uint32) time.Time {
	return p.startTime.Add(time.Duration(number) * probeInterval)
}

// sendUpdates carries each update's number in its origin ASN.
func (p *probe) sendUpdates(session *bgp.Session) {
	p.mutex.Lock()
	p.startTime = time.Now()
	p.mutex.Unlock()
	for number := uint32(0); ; number++ {
		time.Sleep(time.Until(p.getDueTime(number)))
		hops := []bgpsec.Hop{{ASN: probeSenderASN, PCount: 1}, {ASN: firstProbeOriginASN + number, PCount: 1}}
		attributes := bgp.Attributes{ASPath: bgpsec.AppendASPath(nil, hops)}
		if session.Write(appendUpdate(nil, &attributes, probePrefix)) != nil {
			return
		}
	}
}

func (p *probe) recordArrival(message bgp.Message) error {
	if err := bgp.ParseUpdate(message.Body, encoding, &p.update); err != nil || len(p.update.Announced[bgp.IPv4]) == 0 {
		return err
	}
	asns := bgp.AppendASNs(nil, p.update.Attributes.ASPath)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxDelay = max(p.maxDelay, time.Since(p.getDueTime(p.nextNumber)))
	p.nextNumber = asns[len(asns)-1] - firstProbeOriginASN + 1
	return nil
}

// takeMaxDelay waits for the updates that are due, and returns the longest delay since the previous call.
func (p *probe) takeMaxDelay(ctx context.Context) (time.Duration, error) {
	for callTime := time.Now(); time.Since(callTime) < stallTimeout; {
		p.mutex.Lock()
		maxDelay := p.maxDelay
		hasArrived := p.nextNumber > 0 && p.getDueTime(p.nextNumber).After(callTime)
		if hasArrived {
			p.maxDelay = 0
		}
		p.mutex.Unlock()
		if hasArrived || !clock.Sleep(ctx, probeInterval) {
			return maxDelay, context.Cause(ctx)
		}
	}
	return 0, fmt.Errorf("no probe update crossed the router for %s", stallTimeout)
}
