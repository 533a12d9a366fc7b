package routerbench

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/operator/progress"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func TestBenchmarkMeasuresEveryWorkload(t *testing.T) {
	var result IngestResult
	labtest.RunJSON(t, &result, "bench", "ingest", "--prefixes", "1001", "--seed", "1", "--roas", "--signature-format", "packed")
	require.Positive(t, result.AgedBGPsec.RoutesPerCPUSecond)
	require.Positive(t, result.AgedPacked.RoutesPerCPUSecond)
	if result.SignedRoutesPerCPUSecond <= 0 || result.UnsignedRoutesPerCPUSecond <= 0 || result.SignedRSSBytes <= 0 ||
		result.UnsignedRSSBytes <= 0 {
		t.Errorf("a measurement is missing in %+v", result)
	}
}

func TestCheckRejectsWrongOutput(t *testing.T) {
	w, err := generateWorkload(t.Context(), IngestOptions{Seed: 1, RouteCount: 2}, kindRandomBGPsec, (*progress.Reporter)(nil).Start("", 0))
	if err != nil {
		t.Fatal(err)
	}
	forwardRoute := func(index int, targetASN uint32) []byte {
		path := bgpsec.Path{
			Hops:       slices.Concat([]bgpsec.Hop{w.getHop(routerASN)}, w.routes[index].Hops),
			Signatures: slices.Concat([]p256.Signature{{}}, w.routes[index].Signatures),
		}
		input, _ := bgpsec.AppendDigestInput(nil, nil, path, targetASN, getPrefix(index))
		w.keys[0].batch.SignBatch([][32]byte{sha256.Sum256(input)}, path.Signatures[:1])
		return appendUpdate(nil, &bgp.Attributes{BGPsecPath: bgpsec.AppendPath(nil, path)}, getPrefix(index))
	}
	first := forwardRoute(0, sinkASN)
	if err := w.checkOutput(t.Context(), sinkASN, [][]byte{first, forwardRoute(1, sinkASN)}); err != nil {
		t.Errorf("correct output was rejected: %v", err)
	}
	for description, chunks := range map[string][][]byte{
		"a missing route":            {first},
		"a repeated route":           {first, first},
		"a signature for another AS": {first, forwardRoute(1, feederASN)},
		"the unchanged input":        w.chunks,
	} {
		if w.checkOutput(t.Context(), sinkASN, chunks) == nil {
			t.Errorf("output with %s was accepted", description)
		}
	}
}
