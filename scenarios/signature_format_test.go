package scenarios

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/transition"
)

func getStarPrefix(index int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(index), 0}), 24)
}

func (s *starLab) setFormat(format model.SignatureFormat, maxSetSize uint16) {
	editSettings(s.testLab, s.FindNode("router:a"), func(settings *router.Config) {
		settings.SignatureFormat, settings.MaxSetSize = format, maxSetSize
	})
	s.runJSON(nil, "config", "reload", "router", "a")
}

// waitForFormat waits until the routers select a valid route in format, on a set of at most maxSetSize, for every prefix.
func (s *starLab) waitForFormat(format model.SignatureFormat, maxSetSize int, names ...string) {
	s.t.Helper()
	for _, name := range names {
		for index := range starPrefixCount {
			testutil.WaitForSuccess(s.t, starTimeout, func() error {
				detail, err := s.FetchRoutes(s.t.Context(), s.FindNode("router:"+name), getStarPrefix(index))
				if err != nil || len(detail.Routes) == 0 {
					return errors.Join(err, fmt.Errorf("%s has no route to %s", name, getStarPrefix(index)))
				}
				if best := detail.Routes[0]; best.State != "valid" || best.SignatureFormat != format || len(best.PrefixSet) > maxSetSize {
					return fmt.Errorf("%s selects %+v, expected a valid %s route", name, best, format)
				}
				return nil
			})
		}
	}
}

// startPrependChurn changes the prepend counts of a's first prefixes until stop is called.
func (s *starLab) startPrependChurn() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var group sync.WaitGroup
	s.t.Cleanup(group.Wait)
	group.Go(func() {
		for count := 0; clock.Sleep(ctx, 10*time.Millisecond); count++ {
			change := []api.Origination{{Prefix: getStarPrefix(count % 20), PrependCount: uint8(count % 3)}}
			if err := s.Post(ctx, s.FindNode("router:a"), api.PathOriginate, change, nil); ctx.Err() == nil {
				assert.NoError(s.t, err)
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// checkAlwaysValid is stricter than the audit, which exempts reloads: after since, a's peers and theirs select only valid routes.
func (s *starLab) checkAlwaysValid(since time.Time) {
	for _, node := range lab.ListSigningRouters(s.Inventory) {
		reader := labtest.ReadTransitions(s.t, s.Inventory, node)
		changeCount := 0
		for {
			record, err := reader.Next()
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				break
			}
			require.NoError(s.t, err)
			if record.Kind == transition.KindBest && record.Time.After(since) {
				require.Contains(s.t, []model.RouteState{model.RouteValid, model.RouteLocal}, record.Route.State,
					"%s: %+v", node.Name, record)
				changeCount++
			}
		}
		require.Positive(s.t, changeCount, "best-path changes by churn at %s", node.Name)
	}
}

func TestFormatChangesUnderChurnWithoutDowngradeAcrossIBGP(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	t.Parallel()
	for name, flags := range map[string][]string{"full mesh": nil, "reflectors": {"--route-reflectors"}} {
		t.Run(name, func(t *testing.T) {
			star := startStar(t, true, append(flags, "--signature-format", "bgpsec")...)
			startTime := time.Now()
			stopChurn := star.startPrependChurn()
			star.setFormat(model.FormatPacked, 0)
			star.waitForFormat(model.FormatPacked, 256, "b2", "d", "e")
			star.rollKey("b")
			// The format changes while a re-sign is on its way.
			star.runJSON(nil, "rollover", "start", "a")
			star.setFormat(model.FormatBGPsec, 0)
			star.waitForFormat(model.FormatBGPsec, 0, "b2", "d", "e")
			star.setFormat(model.FormatPacked, 6)
			star.rollKey("b2")
			star.waitForFormat(model.FormatPacked, 6, "b2", "d", "e")
			stopChurn()
			star.waitForSignedRoutes()
			var report audit.Report
			labtest.RunJSON(t, &report, "lab", "audit", star.Directory, "--all-signatures")
			assert.Empty(t, report.Warnings)
			star.checkAlwaysValid(startTime)
		})
	}
}

// addStandardCustomer gives a router a BGPsec customer that lacks the packed format.
func (s *starLab) addStandardCustomer(name string, asn uint32) *standardSpeaker {
	node := s.FindNode("router:" + name)
	speaker := &standardSpeaker{
		asn: asn, address: node.ProtocolAddress, gracefulRestart: frrGracefulRestart, receivesBGPsec: true, received: map[bgp.Prefix]bool{},
	}
	editSettings(s.testLab, node, func(settings *router.Config) {
		settings.Peers = append(settings.Peers, router.PeerConfig{SessionConfig: router.SessionConfig{
			Name: "standard", Address: "127.0.0.1:1", ASN: asn, Role: router.RoleCustomer, Passive: true,
		}})
	})
	s.runJSON(nil, "config", "reload", "router", name)
	var group sync.WaitGroup
	s.t.Cleanup(group.Wait)
	group.Go(func() { speaker.run(s.t.Context()) })
	return speaker
}

func TestStandardNeighbourOfAPackedIslandGetsSignedRoutesOnlyFromTheFirstSigner(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	const alarmCode = "peer_lacks_packed_format"
	star := startStar(t, false, "--signature-format", "packed")
	atOrigin, atTransit := star.addStandardCustomer("a", 64510), star.addStandardCustomer("b", 64511)
	waitForSigned := func(speaker *standardSpeaker, expectedCount int) {
		testutil.WaitUntil(t, starTimeout, fmt.Sprintf("AS%d has all routes, %d of them signed", speaker.asn, expectedCount), func() bool {
			return speaker.countReceived() == starPrefixCount && speaker.countSigned() == expectedCount
		})
	}
	waitForSigned(atOrigin, starPrefixCount)
	waitForSigned(atTransit, 0)
	star.waitForFormat(model.FormatPacked, 256, "c")
	star.waitForAlarm(star.FindNode("router:b"), alarmCode)
	var peers []api.Peer
	star.runJSON(&peers, "peer", "list", "b")
	for _, peer := range peers {
		assert.Equal(t, peer.Name == "standard", peer.UnconvertibleCount == starPrefixCount, peer.Name)
	}

	star.rollKey("a")
	star.setFormat(model.FormatBGPsec, 0)
	waitForSigned(atTransit, starPrefixCount)
	testutil.WaitUntil(t, starTimeout, "b clears "+alarmCode, func() bool {
		var health daemon.Health
		return star.Get(t.Context(), star.FindNode("router:b"), daemon.HealthPath, &health) == nil &&
			!slices.ContainsFunc(health.Alarms, func(alarm daemon.Alarm) bool { return alarm.Code == alarmCode })
	})
	for _, speaker := range []*standardSpeaker{atOrigin, atTransit} {
		assert.Zero(t, speaker.withdrawalCount.Load())
		assert.EqualValues(t, 1, speaker.sessionCount.Load())
	}
	star.checkRecovery()
}
