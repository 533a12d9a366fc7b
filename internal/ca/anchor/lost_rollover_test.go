package anchor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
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
	require.NotNil(t, s.findPublished(previous.SKI))
}

// completeRollover returns the published certificate for the member's next key.
func (s *simulation) completeRollover(asn uint32) *rpki.Certificate {
	for range 2 {
		s.advanceTime()
		s.advanceRollover(asn)
		s.runDaemon(0)
	}
	return s.findPublished(s.rollovers[asn].next.SKI)
}

func TestStandbyReplacesCertificateOfLostRolloverOnlyWithLaterKey(t *testing.T) {
	const asn = 64500
	s := newSimulation(t, 0, map[string]int{})
	standby := &s.hosts[1]
	standby.clockOffset = s.active.clockOffset
	first := s.enrolMember(asn, s.active)
	s.runDaemon(0)
	s.completeRollover(asn)
	s.advanceTime()
	lost := s.certifyKey(asn, s.generateSKI(), fmt.Sprintf("%X%024X", first.SKI, 0), standby)
	s.ledger, _ = s.ledger.AppendEntries(ledger.Writer{Identity: "anchor", IsCA: true}, s.now, newCertification(lost))
	listCandidates := func() []model.SKI {
		return memberInputs{ledger: s.getView(), stored: standby.directory}.listCandidateKeys(s.ledger.GetMember(asn))
	}
	require.Empty(t, listCandidates())
	repeated := s.completeRollover(asn)
	require.Equal(t, []model.SKI{lost.SKI, repeated.SKI}, listCandidates())
	s.advanceTime()
	s.certifyKey(asn, lost.SKI, lost.GetKeyLabel(), standby)
	require.Empty(t, listCandidates(), "a later certify --replace must stay in the directory")
}

func TestTakeoverMergesUnpublishedChangeOfReplacedKey(t *testing.T) {
	const asn = 64500
	for _, isOverridden := range []bool{false, true} {
		s := newSimulation(t, 0, map[string]int{})
		standby := &s.hosts[1]
		standby.clockOffset = s.active.clockOffset
		first := s.enrolMember(asn, s.active)
		s.runDaemon(0)
		s.advanceTime()
		latest := s.certifyKey(asn, first.SKI, "", standby)
		if isOverridden {
			s.advanceTime()
			latest = s.certifyKey(asn, first.SKI, "", s.active)
		}
		rolled := s.completeRollover(asn)
		s.active, s.members = standby, nil
		s.runDaemon(0)
		require.Len(t, s.published, 1)
		require.Equal(t, getListTimes(latest), getListTimes(s.findPublished(rolled.SKI)))
		require.Equal(t, latest.NotAfter, s.findPublished(rolled.SKI).NotAfter)
	}
}

func TestRevokedSerialOfSuccessorDoesNotWithdrawRolledMember(t *testing.T) {
	const asn = 64500
	for _, isNextKeyStaged := range []bool{false, true} {
		s := newSimulation(t, 0, map[string]int{})
		returning := &s.hosts[1]
		returning.directory.current[asn] = s.enrolMember(asn, s.active)
		s.runDaemon(0)
		rolled := s.completeRollover(asn)
		if isNextKeyStaged {
			s.advanceRollover(asn)
			s.runDaemon(0)
		}
		s.crl.AddSerial(publisher.FormatSerial(rolled.SerialNumber), s.now, rolled.NotAfter)
		delete(s.published, ca.FormatCertificateName(rolled))
		readBack := publisher.ReadBack{Certificates: s.published, RevokedCACertificates: []*rpki.Certificate{rolled}, Revocations: s.crl}
		s.active, s.members = returning, newMemberSet(readBack, time.Hour)
		s.runDaemon(0)
		require.NotNil(t, s.findPublished(rolled.SKI))
		require.NotNil(t, s.findPublished(s.rollovers[asn].next.SKI))
	}
}
