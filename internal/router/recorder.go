package router

import (
	"os"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

const maxSpareBufferSize = 256 << 10

// recorder builds transition records from the table, for the log or for one table dump.
// The router's mutex guards it. With a nil encoder it records nothing.
type recorder struct {
	table       *rib.Table
	encoder     *transition.Encoder
	sampleOneIn uint32
	recordsAll  bool
	cause       transition.Cause
	// resignCount counts re-signs of unsampled prefixes since the last KindResigns record.
	resignCount int
	// failure is the write error that ended the recording.
	failure string

	attributes rib.Attributes
	hops       []transition.Hop
	signatures [][64]byte

	// fileMutex is taken before the router's mutex.
	fileMutex sync.Mutex
	file      *os.File
	spare     []byte
}

// getRecordAllPath names the empty file whose presence makes the router record unsampled prefixes.
func (r *router) getRecordAllPath() string { return r.config.Transitions.File.String() + ".all" }

func (r *router) getStartEvent() transition.Event {
	return transition.Event{Router: r.daemon.Name, ASN: r.config.ASN, BGPsec: r.config.BGPsec, SampleOneIn: r.config.Transitions.SampleOneIn}
}

func (r *router) startRecording() (err error) {
	if r.config.Transitions.File == "" {
		return nil
	}
	if r.recorder.file, err = transition.OpenLog(r.config.Transitions.File.String()); err != nil {
		return err
	}
	r.recorder.table, r.recorder.encoder, r.recorder.sampleOneIn = r.table, &transition.Encoder{}, r.config.Transitions.SampleOneIn
	r.lock(transition.CauseLocal)
	defer r.unlock()
	r.recorder.recordEvent(transition.KindStart, r.getStartEvent())
	if _, err := os.Stat(r.getRecordAllPath()); err == nil {
		r.recorder.enableAll()
	}
	return nil
}

func (r *router) recordAllPrefixes() error {
	if err := durable.WriteFile(r.getRecordAllPath(), nil, 0o644); err != nil {
		return err
	}
	r.lock(transition.CauseLocal)
	defer r.unlock()
	r.recorder.enableAll()
	return nil
}

// flushRecords writes the encoded records. A failure ends the recording but not the routing.
func (r *router) flushRecords() {
	log := &r.recorder
	log.fileMutex.Lock()
	defer log.fileMutex.Unlock()
	var chunks []byte
	r.mutex.Lock()
	if log.hasRecords() {
		chunks, log.spare = log.encoder.TakeChunks(log.spare), nil
	}
	r.mutex.Unlock()
	if len(chunks) == 0 {
		return
	}
	if _, err := log.file.Write(chunks); err != nil {
		r.daemon.Alarms.Raise("transition_log_failed", daemon.SeverityWarning, "recording has stopped: "+err.Error())
		r.mutex.Lock()
		log.encoder, log.failure = nil, err.Error()
		r.mutex.Unlock()
	}
	if cap(chunks) <= maxSpareBufferSize {
		log.spare = chunks
	}
}

func (c *recorder) closeFile() {
	if c.file != nil {
		_ = c.file.Close() // Each write has reported its own error.
	}
}

func (c *recorder) hasRecords() bool { return c.encoder != nil && c.encoder.Size() > 0 }

func (c *recorder) begin(now time.Time, cause transition.Cause) {
	if c.encoder != nil {
		c.cause = cause
		c.encoder.SetTime(now)
	}
}

func (c *recorder) enableAll() {
	if !c.recordsAll {
		c.recordsAll = true
		c.recordEvent(transition.KindRecordAll, transition.Event{})
	}
}

func (c *recorder) recordEvent(kind transition.Kind, event transition.Event) {
	if c.encoder != nil {
		c.encoder.AppendEvent(kind, new(event))
	}
}

func (c *recorder) recordResignCount(peer string) {
	if c.resignCount > 0 {
		c.recordEvent(transition.KindResigns, transition.Event{Peer: peer, Count: c.resignCount})
		c.resignCount = 0
	}
}

func (c *recorder) isSampled(index rib.Index) bool {
	return transition.IsSampled(c.table.GetPrefix(index).High, c.sampleOneIn)
}

func (c *recorder) recordChange(change rib.Change) {
	var signatures []p256.Signature
	switch {
	case c.isSampled(change.Index):
		signatures = c.table.GetSignatures(change.Source, change.Current.Slot(), change.Index)
	case change.SignaturesOnly && change.Current.State() == change.Previous.State() && change.Current.State().IsUsable():
		c.resignCount++
		return
	case !c.recordsAll:
		return
	}
	path := change.Current
	if path == 0 {
		path = change.Previous
	}
	c.recordRoute(transition.KindRoute, change.Index, path, signatures, transition.Route{
		Peer: change.Source.Name(), PreviousState: change.Previous.State(), State: change.Current.State(),
		SignaturesOnly: change.SignaturesOnly, WasUsable: change.WasUsable, Usable: change.Usable,
	})
}

// recordDiscard records a malformed UPDATE that has no earlier route to withdraw.
func (c *recorder) recordDiscard(prefix bgp.Prefix, peer string) {
	if c.encoder != nil && (c.recordsAll || transition.IsSampled(prefix.High, c.sampleOneIn)) {
		c.encoder.AppendRoute(transition.KindRoute, &transition.Route{Prefix: prefix.Netip(), Peer: peer, Cause: transition.CauseMalformed}, 0)
	}
}

func (c *recorder) recordBest(index rib.Index, previous rib.Route) {
	if !c.recordsAll && !c.isSampled(index) {
		return
	}
	source, route := c.table.GetBest(index)
	body := transition.Route{PreviousState: previous.State(), State: route.State(), WasUsable: previous != 0, Usable: route != 0}
	if source != nil {
		body.Peer = source.Name()
	}
	c.recordRoute(transition.KindBest, index, route, nil, body)
}

// recordRoute completes body with the prefix, the hops of path and the signatures, and encodes it.
func (c *recorder) recordRoute(kind transition.Kind, index rib.Index, path rib.Route, signatures []p256.Signature, body transition.Route) {
	var pathKey uint64
	if path != 0 {
		pathKey = c.table.GetFingerprint(path.Attributes())
	}
	if !c.encoder.HasPath(pathKey) {
		c.table.Load(path.Attributes(), &c.attributes)
		c.hops = appendHops(c.hops[:0], &c.attributes)
	}
	c.signatures = c.signatures[:0]
	for _, signature := range signatures {
		c.signatures = append(c.signatures, signature)
	}
	body.Prefix, body.Cause, body.Hops, body.Signatures = c.table.GetPrefix(index).Netip(), c.cause, c.hops, c.signatures
	c.encoder.AppendRoute(kind, &body, pathKey)
}
