package routerbench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/operator/progress"
)

func TestPackedRolloverSendsCustomersFewerBytes(t *testing.T) {
	measureOutput := func(format string) int {
		var result CustomersResult
		labtest.RunJSON(t, &result, "bench", "customers", "--prefixes", "20000", "--customers", "2", "--seed", "1",
			"--signature-format", format)
		require.Positive(t, result.Rollover.CPUSeconds)
		return result.Rollover.OutputBytes
	}
	require.Less(t, 2*measureOutput("packed"), measureOutput("bgpsec"))
}

func TestMergedTableSendsCustomersFewerBytes(t *testing.T) {
	measureOutput := func(mergedFlag string) int {
		var result CustomersResult
		labtest.RunJSON(t, &result, "bench", "customers", "--prefixes", "100000", "--customers", "1", "--seed", "1", mergedFlag)
		return result.Load.OutputBytes
	}
	require.Less(t, 3*measureOutput("--merged=true"), 2*measureOutput("--merged=false"))
}

func TestCheckRejectsWrongPackedOutput(t *testing.T) {
	w, err := generateWorkload(t.Context(), IngestOptions{Seed: 1, RouteCount: 1}, kindAgedPacked, (*progress.Reporter)(nil).Start("", 0))
	require.NoError(t, err)
	checkForwarded := func(change func(*packed.Record)) error {
		set := w.aged.sets[0]
		hops := slices.Concat([]bgpsec.Hop{w.getHop(routerASN)}, w.routes[0].Hops)
		own := w.attestHop(set, packed.Bitmap{1}, slices.Concat([]bgpsec.Hop{{ASN: sinkASN}}, hops), 1)
		record := packed.Record{
			Path: packed.Path{Hops: hops, Template: []byte{0}}, Set: &set.Set, Members: own.Members,
			Attestations: slices.Concat([]packed.Attestation{own}, w.aged.attestations[0]),
		}
		change(&record)
		var encoder packed.Encoder
		return w.checkOutput(t.Context(), sinkASN, [][]byte{encoder.Finish(encoder.Append(nil, &record))})
	}
	require.NoError(t, checkForwarded(func(*packed.Record) {}))
	for message, change := range map[string]func(*packed.Record){
		"signature of AS64512 is invalid": func(r *packed.Record) { r.Attestations[0].Signature[40] ^= 1 },
		"does not extend":                 func(r *packed.Record) { r.Attestations[2].Signature[40] ^= 1 },
		"not attested":                    func(r *packed.Record) { r.Members.Add(1) },
		"did not send this set":           func(r *packed.Record) { r.Set = &packed.Set{Hash: packed.SetHash{1}} },
	} {
		require.ErrorContains(t, checkForwarded(change), message)
	}
}
