package anchor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

func TestLaterCertificateRepairsLostRollover(t *testing.T) {
	const asn = 64500
	for _, recovered := range []string{"no rollover", "rollover to the same key", "rollover to an earlier key"} {
		s := newSimulation(t, 0, map[string]int{})
		first := s.enrolMember(asn, s.active)
		s.runDaemon(0)
		label, ski := fmt.Sprintf("%X%024X", first.SKI, 0), s.generateSKI()
		if recovered != "no rollover" {
			s.advanceRollover(asn)
			s.runDaemon(0)
		}
		if recovered == "rollover to the same key" {
			ski = s.rollovers[asn].next.SKI
		}
		s.advanceTime()
		outdated := s.certifyKey(asn, s.generateSKI(), label, s.active)
		s.advanceTime()
		expected := s.certifyKey(asn, ski, label, s.active)
		s.commandedAt[asn] = s.now
		// Neither the certificate of another lost key nor that of the first key undoes the repair.
		for _, stored := range []*rpki.Certificate{expected, outdated, first} {
			s.active.directory.current[asn], s.members = stored, nil
			s.runDaemon(0)
			require.Len(t, s.published, 1, recovered)
			require.Same(t, expected, s.findPublished(ski), recovered)
			require.Equal(t, []model.SKI{ski}, s.ledger.GetMember(asn).CAKeys, recovered)
		}
	}
}

func TestCertificateOfLostRolloverDoesNotReplaceLaterKey(t *testing.T) {
	const asn = 64500
	s := newSimulation(t, 0, map[string]int{})
	standby := &s.hosts[1]
	first := s.enrolMember(asn, s.active)
	s.runDaemon(0)
	s.advanceTime()
	s.certifyKey(asn, s.generateSKI(), fmt.Sprintf("%X%024X", first.SKI, 0), standby)
	for range 2 {
		s.advanceTime()
		s.advanceRollover(asn)
		s.runDaemon(0)
	}
	s.active, s.members = standby, nil
	s.runDaemon(0)
	require.Equal(t, []model.SKI{s.rollovers[asn].next.SKI}, s.ledger.GetMember(asn).CAKeys)
}

func TestStandbySkipsUnpublishedKeyOfLostRollover(t *testing.T) {
	const asn = 64500
	s := newSimulation(t, 0, map[string]int{})
	current, staged, foreign := s.enrolMember(asn, s.active), s.enrolMember(asn, s.active), s.enrolMember(asn+1, s.active)
	published := []*rpki.Certificate{foreign, staged, current}
	require.Same(t, current, findFirstPublished(published, asn, []model.SKI{s.generateSKI(), foreign.SKI, current.SKI, staged.SKI}))
}

func TestLaterCertificateOfPreviousKeyDoesNotEndStagedKey(t *testing.T) {
	const asn = 64500
	s := newSimulation(t, 0, map[string]int{})
	s.enrolMember(asn, s.active)
	s.runDaemon(0)
	for range 3 {
		s.advanceRollover(asn)
		s.runDaemon(0)
	}
	s.advanceTime()
	previous := s.findPublished(s.rollovers[asn].previousSKI)
	s.certifyKey(asn, previous.SKI, previous.GetKeyLabel(), s.active)
	delete(s.published, ca.FormatCertificateName(previous)) // A read-back omits the replaced certificate.
	s.members = nil
	s.runDaemon(0)
	require.NotNil(t, s.findPublished(s.rollovers[asn].next.SKI))
}
