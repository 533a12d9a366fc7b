package recorder

import (
	"io"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// DumpOptions selects the content of a table dump.
type DumpOptions struct {
	SampleOneIn uint32
	// IsSampledOnly omits unsampled prefixes, and IsBestOnly all but their selected routes.
	IsSampledOnly, IsBestOnly bool
	// AddState adds the records that precede those of the table.
	AddState func(tx *rib.ReadTx, addEvent func(transition.Kind, transition.Event))
}

// WriteDump streams a table as transition records. It writes outside transactions, so a slow
// writer delays nothing. A dump without its KindEnd record is incomplete.
func WriteDump(writer io.Writer, table *rib.Table, options DumpOptions) error {
	b := &builder{encoder: &transition.Encoder{}, sampleOneIn: options.SampleOneIn, recordsAll: !options.IsSampledOnly}
	addEvent := func(kind transition.Kind, event transition.Event) { b.encoder.AppendEvent(kind, &event) }
	flush := func() error {
		b.chunks = b.encoder.TakeChunks(b.chunks)
		_, err := writer.Write(b.chunks)
		b.setTime(time.Now())
		return err
	}
	table.Read(func(tx *rib.ReadTx) {
		b.setTime(time.Now())
		options.AddState(tx, addEvent)
		for _, id := range tx.ListKeysInUse() {
			addEvent(transition.KindKeyUsage, transition.Event{Key: id, InUse: true})
		}
	})
	includesAllRoutes := !options.IsSampledOnly && !options.IsBestOnly
	addPrefix := func(tx *rib.ReadTx, index rib.Index) { b.addPrefix(tx, index, includesAllRoutes) }
	if err := table.Scan(rib.WholeTable(), addPrefix, flush); err != nil {
		return err
	}
	addEvent(transition.KindEnd, transition.Event{})
	return flush()
}

func (b *builder) addPrefix(tx *rib.ReadTx, index rib.Index, includesAllRoutes bool) {
	prefix := tx.GetPrefix(index)
	if isSampled := b.isSampled(prefix); isSampled || includesAllRoutes {
		for route := range tx.Routes(index) {
			b.addRoute(tx, transition.KindRoute, route, isSampled, transition.Route{
				Prefix: prefix.Netip(), Peer: route.Source.Name(), State: tx.GetLabel(route), Cause: transition.CauseDump,
				Usable: route.State.IsUsable(), Retained: route.IsRetained,
			})
		}
	}
	if tx.GetBest(index).IsBest {
		b.addBest(tx, index, model.RouteAbsent, transition.CauseDump)
	}
}
