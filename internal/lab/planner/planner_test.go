package planner

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/topology"
)

func TestMain(m *testing.M) { labtest.Main(m) }

func writeTopology(t *testing.T, shape *topology.Topology) string {
	files := map[string]string{"routers.csv": "name,asn,signing\n", "links.csv": "router_a,router_b\n"}
	for _, r := range shape.Routers {
		files["routers.csv"] += fmt.Sprintf("%s,%d,%t\n", r.Name, r.ASN, r.Signing)
	}
	for _, link := range shape.Links {
		files["links.csv"] += link.RouterA + "," + link.RouterB + "\n"
	}
	for _, r := range shape.Relationships {
		files["as-rel.txt"] += fmt.Sprintf("%d|%d|%d\n", r.A, r.B, map[bool]int{false: -1}[r.Peering])
	}
	for _, n := range shape.Networks {
		for _, o := range n.Prefixes {
			files["pfx2as.txt"] += fmt.Sprintf("%s\t%d\t%d\n", o.Prefix.Addr(), o.Prefix.Bits(), n.ASN)
		}
	}
	for index, n := range shape.Networks[1:] {
		files["pfx2as.txt"] += fmt.Sprintf("10.%d.0.0\t16\t%d_%d\n", index, shape.Networks[index].ASN, n.ASN)
	}
	directory := t.TempDir()
	for name, text := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o644))
	}
	return directory
}

func measureSignedShare(t *testing.T, shape *topology.Topology, preferSigned string) float64 {
	directory := labtest.Start(t, "--topology", writeTopology(t, shape), "--prefer-signed", preferSigned).Directory
	var status lab.Status
	labtest.RunJSON(t, &status, "lab", "status", directory)
	labtest.RunJSON(t, nil, "lab", "down", directory)
	return float64(status.Best.Valid) / float64(status.Best.Sum()-status.Best.Local)
}

func TestSharesEqualThoseOfARunningLabBeforeAndAfterThePlan(t *testing.T) {
	for seed, preferSigned := range []string{"before-path-length", "after-path-length"} {
		t.Run(preferSigned, func(t *testing.T) {
			t.Parallel()
			shape, err := topology.Generate("small", uint64(seed), 300)
			require.NoError(t, err)
			var plan Result
			labtest.RunJSON(t, &plan, "plan", "--topology", writeTopology(t, shape), "--prefer-signed", preferSigned, "--add", "3")
			require.Greater(t, plan.PlannedSignedShare, plan.SignedShare)
			require.Equal(t, plan.SignedShare, measureSignedShare(t, shape, preferSigned))
			applyPlan(shape, &plan)
			require.Equal(t, plan.PlannedSignedShare, measureSignedShare(t, shape, preferSigned))
		})
	}
}

func applyPlan(shape *topology.Topology, plan *Result) {
	for index, r := range shape.Routers {
		shape.Routers[index].Signing = r.Signing || slices.Contains(plan.Routers, r.Name)
	}
}

func TestHundredRoutersSignOver18PercentOfNorrland(t *testing.T) {
	shape, err := topology.Generate("norrland", 1, 95_000)
	require.NoError(t, err)
	plan, err := CreatePlan(t.Context(), shape, false, 100)
	require.NoError(t, err)
	require.Len(t, plan.Routers, 100)
	require.Greater(t, plan.PlannedSignedShare, 0.18)
	applyPlan(shape, plan)
	applied, err := CreatePlan(t.Context(), shape, false, 0)
	require.NoError(t, err)
	require.Equal(t, plan.PlannedSignedShare, applied.SignedShare)
}

func TestPlanEndsWhenEveryRouteIsSigned(t *testing.T) {
	var plan Result
	labtest.RunJSON(t, &plan, "plan", "--preset", "small", "--add", "1000")
	require.Len(t, plan.Routers, 9)
	require.Equal(t, 1.0, plan.PlannedSignedShare)
}
