package identity

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

// trustSimulation has the federation's authority on two hosts, a repository that merges their updates in any
// order and repeatedly, and one node that follows it.
type trustSimulation struct {
	t      *testing.T
	random *rand.Rand
	counts map[string]int

	hosts   [2]*Authority
	backups []*Authority
	replica *Credentials
	node    *Credentials
	// accepted is the repository's trust update.
	accepted []byte
	sent     []sentUpdate
	// pending holds, per host, the credentials that its next update must make the node refuse.
	pending         [2][]*Credentials
	issued, revoked []*Credentials
}

type sentUpdate struct {
	sender  *Authority
	revoked []*Credentials
}

func TestNoTakeoverOrRestoreBringsBackACredentialOrARoot(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(15) {
		synctest.Test(t, func(t *testing.T) {
			root := testutil.Must(NewRoot())
			s := &trustSimulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: counts}
			s.hosts = [2]*Authority{root, copyAuthority(t, root)}
			s.replica = issueRouter(root)
			s.node = issueRouter(root)
			for step := range 50 {
				time.Sleep(time.Duration(2+s.random.IntN(7200)) * time.Second)
				s.runRandomStep()
				for _, credentials := range s.revoked {
					require.Error(t, checkPeer(s.node, credentials), "seed %d, step %d", seed, step)
				}
			}
		})
	}
	t.Log(counts)
	for _, name := range []string{"revoked credentials", "retired roots", "restores", "replaced files"} {
		require.Greater(t, counts[name], 10, name)
	}
}

func (s *trustSimulation) runRandomStep() {
	index := s.random.IntN(len(s.hosts))
	host := s.hosts[index]
	name := fmt.Sprint("operator", s.random.IntN(2))
	switch choice := s.random.IntN(14); {
	case choice < 3:
		s.issued = append(s.issued, testutil.Must(host.IssueCredentials(RoleOperator, name)))
	case choice < 5:
		require.NoError(s.t, host.RevokeLeaves(RoleOperator, name))
		s.addPending(index, func(credentials *Credentials) bool { return credentials.Identity().Name == name })
	case choice < 8:
		s.sent = append(s.sent, sentUpdate{copyAuthority(s.t, host), s.pending[index]})
		s.pending[index] = nil
		if s.random.IntN(3) > 0 { // Otherwise a partition delays it.
			s.deliverUpdate(s.sent[len(s.sent)-1])
		}
	case choice == 8 && len(s.sent) > 0:
		s.deliverUpdate(s.sent[s.random.IntN(len(s.sent))])
	case choice == 9:
		s.backups = append(s.backups, copyAuthority(s.t, host))
	case choice == 10 && len(s.backups) > 0:
		s.hosts[index] = copyAuthority(s.t, s.backups[s.random.IntN(len(s.backups))])
		s.pending[index] = nil
		s.counts["restores"]++
	case choice == 11:
		leaf := s.node.current.leaf
		leaf.RootPEM = host.RootPEM()
		// A reload refuses a ca_file that does not cover the node's own certificate.
		if material, err := parseKeyMaterial(leaf, s.node.current.update); err == nil {
			s.node.setMaterial(material)
			s.counts["replaced files"]++
		}
	case choice == 12:
		s.replaceRoot(index)
	}
}

// addPending adds the credentials, from whichever host, that isRevoked selects.
func (s *trustSimulation) addPending(index int, isRevoked func(*Credentials) bool) {
	for _, credentials := range s.issued {
		if isRevoked(credentials) {
			s.pending[index] = append(s.pending[index], credentials)
		}
	}
}

// deliverUpdate reports whether the repository has acknowledged update. It skips one from a retired root.
func (s *trustSimulation) deliverUpdate(update sentUpdate) bool {
	merged, err := s.replica.MergeTrustUpdates(s.accepted, update.sender.ExportTrustUpdate())
	if err != nil {
		return false
	}
	s.accepted = merged
	require.NoError(s.t, s.replica.ApplyTrustUpdate(merged))
	require.NoError(s.t, s.node.ApplyTrustUpdate(merged))
	if !update.sender.IsPublishedIn(merged) {
		return false
	}
	s.revoked = append(s.revoked, update.revoked...)
	s.counts["revoked credentials"] += len(update.revoked)
	return true
}

// replaceRoot replaces and retires the root on one host. The other host and the backups keep the old one.
func (s *trustSimulation) replaceRoot(index int) {
	host := s.hosts[index]
	if checkPeer(s.replica, issueRouter(host)) != nil {
		return
	}
	leaked := issueRouter(host)
	require.NoError(s.t, host.ReplaceRoot())
	require.True(s.t, s.deliverUpdate(sentUpdate{sender: copyAuthority(s.t, host)}))
	for _, node := range []*Credentials{s.replica, s.node} {
		node.setMaterial(testutil.Must(parseKeyMaterial(issueRouter(host).current.leaf, node.current.update)))
	}
	time.Sleep(time.Minute)
	require.NoError(s.t, host.RetirePreviousRoot())
	require.True(s.t, s.deliverUpdate(sentUpdate{copyAuthority(s.t, host), append(s.issued, leaked)}))
	s.issued = nil
	s.counts["retired roots"]++
}
