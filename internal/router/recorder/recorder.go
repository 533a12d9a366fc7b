// Package recorder owns the translation of table changes and table contents into transition records.
package recorder

import (
	"cmp"
	"log/slog"
	"math/bits"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// maxSpareSize is the largest buffer that a Recorder keeps for reuse.
const maxSpareSize = 256 << 10

// Recorder writes a router's transition log. The zero value records nothing.
type Recorder struct {
	// The table's lock guards all fields but writer.
	builder
	// sampled holds each index that has had a route to a sampled prefix. It may since have been given to another prefix.
	sampled rib.Set
	// resignCount counts the re-signs of unsampled prefixes by resignSource since the last KindResigns record.
	resignCount  int
	resignSource *rib.Source
	writer       *logWriter
}

// Open prepares recording at the end of the log at path. The caller then makes r the observer of an empty table.
// A write error ends the recording, but not the routing, and is passed to onFailure.
func (r *Recorder) Open(path string, sampleOneIn uint32, logger *slog.Logger, onFailure func(error)) error {
	file, err := transition.OpenLog(path)
	if err != nil {
		return err
	}
	tail, unwritten, err := transition.OpenTail(file)
	if err != nil {
		logger.Warn("the transition log has no shared memory, so each update waits for its write", "error", err)
	}
	r.builder = builder{encoder: &transition.Encoder{}, sampleOneIn: sampleOneIn}
	r.writer = startLogWriter(file, tail, unwritten, onFailure)
	return nil
}

// Close closes the log, after the table.
func (r *Recorder) Close() {
	if r.writer != nil {
		r.writer.closeFile()
	}
}

// WaitForWrites returns once the records of all ended transactions are written, or after backlogTimeout.
func (r *Recorder) WaitForWrites() {
	if r.writer != nil {
		r.writer.waitForWrites(backlogTimeout)
	}
}

// GetFailure returns the text of the write error that ended the recording, or "".
func (r *Recorder) GetFailure() string {
	if r.writer == nil || r.writer.getFailure() == nil {
		return ""
	}
	return r.writer.getFailure().Error()
}

// RecordAllPrefixes records unsampled prefixes from now on.
func (r *Recorder) RecordAllPrefixes(tx *rib.Tx) {
	if !r.recordsAll {
		r.recordsAll = true
		r.RecordEvent(tx, transition.KindRecordAll, transition.Event{})
	}
}

// RecordEvent adds a record that does not concern one prefix.
func (r *Recorder) RecordEvent(tx *rib.Tx, kind transition.Kind, event transition.Event) {
	if r.encoder != nil {
		r.setTime(tx.Now())
		r.encoder.AppendEvent(kind, new(event))
	}
}

// RecordAuditedEvent is RecordEvent for a record that matters only once all prefixes are recorded.
func (r *Recorder) RecordAuditedEvent(tx *rib.Tx, kind transition.Kind, event transition.Event) {
	if r.recordsAll {
		r.RecordEvent(tx, kind, event)
	}
}

// RecordDiscard records a malformed UPDATE that has no earlier route to withdraw.
func (r *Recorder) RecordDiscard(tx *rib.Tx, prefix bgp.Prefix, peer string) {
	if r.encoder != nil && (r.recordsAll || r.isSampled(prefix)) {
		r.setTime(tx.Now())
		r.encoder.AppendRoute(transition.KindRoute, &transition.Route{Prefix: prefix.Netip(), Peer: peer, Cause: transition.CauseMalformed}, 0)
	}
}

// OnRouteChange implements rib.Observer.
func (r *Recorder) OnRouteChange(tx *rib.Tx, change rib.Change) {
	prefix := tx.GetPrefix(change.Index)
	change.Previous.State, change.Current.State = tx.GetLabel(change.Previous), tx.GetLabel(change.Current)
	r.recordChange(tx, prefix, change)
}

// RecordLabelChanges records that the valid routes to a prefix under one of keys had the label previous, if they have another now.
func (r *Recorder) RecordLabelChanges(tx *rib.Tx, index rib.Index, keys rib.KeySet, previous model.RouteState) {
	for route := range tx.Routes(index) {
		label := tx.GetLabel(route)
		if r.encoder != nil && route.State == model.RouteValid && label != previous && tx.DependsOn(route.Path, keys) {
			change := rib.Change{Source: route.Source, Index: index, Previous: route, Current: route, WasUsable: true, Usable: true}
			change.Previous.State, change.Current.State = previous, label
			r.recordChange(tx, tx.GetPrefix(index), change)
		}
	}
}

// recordChange takes a change whose states are labels.
func (r *Recorder) recordChange(tx *rib.Tx, prefix bgp.Prefix, change rib.Change) {
	isSampled := r.isSampled(prefix)
	switch {
	case isSampled:
		r.sampled.Add(change.Index)
	case change.SignaturesOnly && change.Current.State == change.Previous.State && change.Current.State.IsUsable():
		r.setTime(tx.Now())
		r.resignCount++
		r.resignSource = change.Source
		return
	case !r.recordsAll:
		return
	}
	r.setTime(tx.Now())
	includesSignatures := isSampled && change.Current.State != model.RouteAbsent
	r.addRoute(&tx.ReadTx, transition.KindRoute, cmp.Or(change.Current, change.Previous), includesSignatures, transition.Route{
		Prefix: prefix.Netip(), Peer: change.Source.Name(), PreviousState: change.Previous.State, State: change.Current.State,
		Cause: getCause(tx, change), SignaturesOnly: change.SignaturesOnly, WasUsable: change.WasUsable, Usable: change.Usable,
	})
}

// getCause returns the cause of change. The migration to new ROAs can be the first to revalidate a pending route, but only a key
// makes that usable.
func getCause(tx *rib.Tx, change rib.Change) transition.Cause {
	if tx.Cause() == transition.CauseOrigin && change.Previous.State == model.RoutePending && change.Current.State.IsUsable() {
		return transition.CauseKeyAdded
	}
	return tx.Cause()
}

// OnPackedResign implements rib.Observer. It records the sampled routes, and counts the others.
func (r *Recorder) OnPackedResign(tx *rib.Tx, source *rib.Source, words []rib.Word) {
	r.setTime(tx.Now())
	r.resignSource = source
	for _, word := range words {
		sampled := word.Mask & r.sampled.GetWord(word.Index)
		r.resignCount += bits.OnesCount64(word.Mask &^ sampled)
		for ; sampled != 0; sampled &= sampled - 1 {
			index := rib.GetFirstIndex(word.Index, sampled)
			route := tx.GetLatest(source, index)
			r.OnRouteChange(tx, rib.Change{
				Source: source, Index: index, Previous: route, Current: route, SignaturesOnly: true, WasUsable: true, Usable: true,
			})
		}
	}
}

// OnBestChange implements rib.Observer.
func (r *Recorder) OnBestChange(tx *rib.Tx, index rib.Index, previousState model.RouteState) {
	r.setTime(tx.Now())
	r.addBest(&tx.ReadTx, index, previousState, tx.Cause())
}

// OnKeyUsageChange implements rib.Observer.
func (r *Recorder) OnKeyUsageChange(tx *rib.Tx, id model.KeyID, inUse bool) {
	r.RecordEvent(tx, transition.KindKeyUsage, transition.Event{Key: id, InUse: inUse})
}

// OnCommit implements rib.Observer. A transaction has the re-signs of at most one source.
func (r *Recorder) OnCommit() (needsFlush bool) {
	if r.resignCount > 0 {
		r.encoder.AppendEvent(transition.KindResigns, &transition.Event{Peer: r.resignSource.Name(), Count: r.resignCount})
		r.resignCount = 0
	}
	if r.encoder.Size() == 0 {
		return false
	}
	r.chunks = r.encoder.TakeChunks(r.chunks)
	needsFlush = r.writer.queueChunks(r.chunks)
	if cap(r.chunks) > maxSpareSize {
		r.chunks = nil
	}
	return needsFlush
}

// Flush implements rib.Observer. Unless the disk lags, it returns once the records of all ended transactions are written.
func (r *Recorder) Flush() { r.writer.flushChunks() }
