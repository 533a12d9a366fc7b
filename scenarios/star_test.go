package scenarios

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	starCycle       = 3 * time.Second
	starPrefixCount = 100
	// starTimeout is far above every wait of a rollover and far below the override at 144 cycles.
	starTimeout = 20 * starCycle
)

// starLab is a lab in which the signing routers a and c and the legacy router l are customers of the
// signing router b, and a originates every prefix. Extended, it adds c's customer e, b's iBGP peer
// b2, and b2's customer d.
type starLab struct {
	*testLab
}

func initStar(t *testing.T, isExtended bool, initArguments ...string) *starLab {
	t.Helper()
	t.Parallel()
	skipIfShort(t)
	files := map[string]string{
		"as-rel.txt":  "64501|64500|-1\n64501|64502|-1\n64501|64503|-1\n",
		"routers.csv": "name,asn,signing\na,64500,true\nb,64501,true\nc,64502,true\nl,64503,false\n",
		"links.csv":   "router_a,router_b\na,b\nb,c\nb,l\n",
	}
	if isExtended {
		files["as-rel.txt"] += "64501|64504|-1\n64502|64505|-1\n"
		files["routers.csv"] += "b2,64501,true\nd,64504,true\ne,64505,true\n"
		files["links.csv"] += "b2,d\nc,e\n"
	}
	if slices.Contains(initArguments, "--route-reflectors") {
		files["routers.csv"] = strings.Replace(files["routers.csv"], "\n", "\n0-reflector,64501,true\n1-reflector,64501,true\n", 1)
	}
	return initLabWithFiles(t, files, initArguments...)
}

// initLabWithFiles adds the prefixes of AS64500 to the files of a topology.
func initLabWithFiles(t *testing.T, files map[string]string, initArguments ...string) *starLab {
	for index := range starPrefixCount {
		files["pfx2as.txt"] += fmt.Sprintf("10.0.%d.0\t24\t64500\n", index)
	}
	directory := t.TempDir()
	for name, content := range files {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	lab := labtest.InitLab(t, append([]string{"--topology", directory, "--cycle", starCycle.String()}, initArguments...)...)
	return &starLab{newTestLab(t, lab)}
}

func startStar(t *testing.T, isExtended bool, initArguments ...string) *starLab {
	t.Helper()
	star := initStar(t, isExtended, initArguments...)
	labtest.UpLab(t, star.Inventory)
	return star
}

// cutOffRouters cuts routers from their caches and from the relay.
func (s *starLab) cutOffRouters(ids ...string) (heal func()) {
	return s.partitionNodes(scenario.ScopeView, ids...)
}

// partitionNodes cuts the connections of scope between the nodes and all others.
func (s *starLab) partitionNodes(scope string, ids ...string) (heal func()) {
	endFault := s.recordFault(inventory.FaultRecord{Type: scenario.TypePartition, Scope: scope, Nodes: ids})
	var nodes []*inventory.Node
	for _, id := range ids {
		nodes = append(nodes, s.FindNode(id))
	}
	connections := scenario.ListCutConnections(s.Inventory, scope, nodes...)
	unblock := s.blockConnections(func(connection inventory.Connection) bool { return slices.Contains(connections, connection) })
	return func() {
		unblock()
		endFault()
	}
}

func (s *starLab) crashNode(id string) (restart func()) {
	endFault := s.recordFault(inventory.FaultRecord{Type: scenario.TypeCrash, Disk: scenario.DiskIntact, Nodes: []string{id}})
	require.NoError(s.t, s.supervisor.KillNodes(s.t.Context(), s.FindNode(id)))
	return func() {
		require.NoError(s.t, s.supervisor.StartNodes(s.t.Context(), s.FindNode(id)))
		endFault()
	}
}

func (s *starLab) fetchStatus(name string) (status api.RouterStatus, err error) {
	err = s.Get(s.t.Context(), s.FindNode("router:"+name), api.PathRouterStatus, &status)
	return status, err
}

func (s *starLab) waitForRouter(name, description string, condition func(api.RouterStatus) bool) {
	s.t.Helper()
	testutil.WaitForSuccess(s.t, starTimeout, func() error {
		status, err := s.fetchStatus(name)
		if err == nil && !condition(status) {
			err = fmt.Errorf("%s has routes %+v and a %s view, expected %s", name, status.Routes, status.View.State, description)
		}
		return err
	})
}

func (s *starLab) waitForBest(expected api.BestCounts, names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.waitForRouter(name, fmt.Sprintf("best routes %+v", expected), func(status api.RouterStatus) bool {
			return status.Routes.Best == expected
		})
	}
}

// rollKey runs a rollover until its revocation has been acknowledged.
func (s *starLab) rollKey(name string, flags ...string) (rollover api.Rollover) {
	s.t.Helper()
	labtest.RunJSON(s.t, &rollover, append([]string{"rollover", "start", name, "--lab", s.Directory}, flags...)...)
	authority, err := s.GetCA(s.FindNode("router:" + name).ASN)
	require.NoError(s.t, err)
	testutil.WaitForSuccess(s.t, starTimeout, func() error {
		rollover = api.Rollover{ID: rollover.ID}
		err := s.Get(s.t.Context(), authority, api.PathRollovers+"/"+rollover.ID, &rollover)
		if err == nil && rollover.RevocationAcknowledgedAt.IsZero() {
			err = fmt.Errorf("the rollover of %s is in phase %s with holdouts %+v", name, rollover.Phase, rollover.BlockingRouters)
		}
		return err
	})
	return rollover
}

// watchRoutes fails the test if one of the routers is seen without all prefixes before stop is called.
func (s *starLab) watchRoutes(names ...string) (stop func()) {
	return s.watchBest(names, func(best api.BestCounts) bool { return best.Sum() >= starPrefixCount })
}

func (s *starLab) watchBest(names []string, isExpected func(api.BestCounts) bool) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	for _, name := range names {
		group.Go(func() {
			for clock.Sleep(ctx, 50*time.Millisecond) {
				if status, err := s.fetchStatus(name); err == nil && !isExpected(status.Routes.Best) {
					s.t.Errorf("%s has lost or downgraded routes: %+v, under a %s view", name, status.Routes, status.View.State)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	s.t.Cleanup(stop)
	return stop
}

// waitForSignedRoutes waits until every signing router has only valid routes again.
func (s *starLab) waitForSignedRoutes() {
	s.t.Helper()
	for _, node := range s.ListNodes(identity.RoleRouter) {
		if node.Signing && node.Name != "a" {
			s.waitForBest(api.BestCounts{Valid: starPrefixCount}, node.Name)
		}
	}
	_, err := s.supervisor.WaitForConvergence(s.t.Context())
	require.NoError(s.t, err)
}

func (s *starLab) checkRecovery() {
	s.t.Helper()
	s.waitForSignedRoutes()
	labtest.RunJSON(s.t, nil, "lab", "audit", s.Directory)
}
