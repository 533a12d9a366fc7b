package routerbench

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// aspaCount is about the number of networks on the Internet.
const aspaCount = 80_000

// ASPATimes are those from a cache's new serial until the sink has the withdrawals of the routes through one network.
type ASPATimes struct {
	// LoadSeconds is for all ASPAs at a router that has its table and none. ChangeSeconds is for that network's ASPA alone.
	LoadSeconds   float64 `json:"load_seconds"`
	ChangeSeconds float64 `json:"change_seconds"`
	RejectedCount int     `json:"rejected_count"`
}

// buildASPAs makes every path of the workload valid. The records beyond its networks are on no path.
func (w *workload) buildASPAs() *aspa.Table {
	providers := map[uint32][]uint32{}
	for _, route := range w.routes {
		for index := 1; index < len(route.Hops); index++ {
			providers[route.Hops[index].ASN] = append(providers[route.Hops[index].ASN], route.Hops[index-1].ASN)
		}
	}
	var records []aspa.Record
	for asn := uint32(routerASN + 1); len(records) < aspaCount; asn++ {
		records = append(records, aspa.NewRecord(asn, append(providers[asn], 1, 2)))
	}
	return aspa.NewTable(records)
}

// measureASPAChanges runs once the sink has the table.
func (t *testbed) measureASPAChanges() (times ASPATimes, err error) {
	w, data := t.workload, *t.cache.GetData()
	customer := w.getOrigin(0).ASN
	for _, route := range w.routes {
		if slices.ContainsFunc(route.Hops[1:], func(hop bgpsec.Hop) bool { return hop.ASN == customer }) {
			times.RejectedCount++
		}
	}
	changed := data.ASPAs.ApplyChanges([]aspa.Record{{Customer: customer, Providers: []uint32{0}}})
	for _, step := range []struct {
		aspas   *aspa.Table
		seconds *float64
	}{{changed, &times.ChangeSeconds}, {nil, new(float64)}, {changed, &times.LoadSeconds}} {
		t.sink.expectChanges(times.RejectedCount)
		data.ASPAs = step.aspas
		startTime := time.Now()
		t.cache.Publish(data)
		if err := t.sink.waitForRoutes(t.ctx, w.step); err != nil {
			return times, err
		}
		*step.seconds = time.Since(startTime).Seconds()
	}
	return times, nil
}
