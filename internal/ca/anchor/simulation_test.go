package anchor

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

var scheduleCount = flag.Uint64("schedules", 500, "number of schedules that the simulation runs")

var (
	simulatedASNs = []uint32{64500, 64501}
	errPartition  = errors.New("the repository is unreachable")
)

// simulatedHost is a trust anchor's host. Its clock is wrong by a constant.
type simulatedHost struct {
	directory   memberCertificates
	backups     []memberCertificates
	clockOffset time.Duration
}

// simulation runs the real memberSet and ledger.State on two hosts. Its repository enforces nothing,
// and its invariants use only the commands and the publications.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	lastID int64
	counts map[string]int

	hosts  [2]simulatedHost
	active *simulatedHost
	// members is nil while the active host must read back.
	members *memberSet

	ledger    *ledger.State
	published map[string]*rpki.Certificate
	crl       publisher.RevocationSet
	rollovers map[uint32]keyRollover

	// enrolledAt holds the true time of each enrolment's first certificate.
	enrolledAt map[model.SKI]time.Time
	// commandedAt is the time of each member's latest enrolment or revocation on any host,
	// and effectiveAt that of the latest one that has been published.
	commandedAt, effectiveAt map[uint32]time.Time
	withdrawn, replaced      map[model.SKI]bool
	// named holds the enrolments that a revocation has found in its host's directory.
	named map[model.SKI]bool

	// hasRecoveries adds recoveries of the repository from replicaBackup.
	hasRecoveries bool
	replicaBackup *replicaBackup
}

type replicaBackup struct {
	ledger    *ledger.State
	published map[string]*rpki.Certificate
}

func TestNoTakeoverOrRestoreChangesWhoIsCertified(t *testing.T) {
	counts := map[string]int{}
	for seed := range *scheduleCount {
		newSimulation(t, seed, counts).runSchedule()
		require.False(t, t.Failed(), "seed %d", seed)
	}
	t.Log(counts)
	for _, name := range []string{"takeovers", "restores", "revocations", "replaced keys", "ignored files", "late revocations"} {
		require.Greater(t, counts[name], int(*scheduleCount)/10, name)
	}
}

// A recovery is modelled while the active host runs and has every entry. What no CA has cached is lost with the replicas.
func TestNoNewEpochChangesWhoIsCertified(t *testing.T) {
	counts := map[string]int{}
	for seed := range *scheduleCount {
		s := newSimulation(t, seed, counts)
		s.hasRecoveries = true
		s.runSchedule()
		require.False(t, t.Failed(), "seed %d", seed)
	}
	for _, name := range []string{"recoveries", "lost entries", "returned certificates"} {
		require.Greater(t, counts[name], int(*scheduleCount)/10, name)
	}
}

// backUpOrRecoverRepository returns the repository to its backup in a new epoch, as `repo recover` can.
func (s *simulation) backUpOrRecoverRepository() {
	backup := s.replicaBackup
	s.replicaBackup = nil
	if backup == nil {
		s.replicaBackup = &replicaBackup{s.ledger, s.published}
		return
	}
	lost := s.ledger.ListLostEntries(backup.ledger)
	s.ledger, _ = backup.ledger.AppendEntries(ledger.Writer{Identity: "anchor", IsCA: true}, s.now, lost...)
	s.counts["recoveries"]++
	s.counts["lost entries"] += len(lost)
	// The publisher's read-back omits the certificates on the CRL that it remembers.
	s.published = maps.Clone(backup.published)
	maps.DeleteFunc(s.published, func(_ string, certificate *rpki.Certificate) bool { return s.crl.HasCertificate(certificate) })
	s.counts["returned certificates"] += len(backup.published) - len(s.published)
	s.members = nil
	s.runDaemon(0)
}

func newSimulation(t *testing.T, seed uint64, counts map[string]int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1_800_000_000, 0), counts: counts,
		ledger: &ledger.State{}, crl: publisher.RevocationSet{}, rollovers: map[uint32]keyRollover{},
		enrolledAt: map[model.SKI]time.Time{}, commandedAt: map[uint32]time.Time{}, effectiveAt: map[uint32]time.Time{},
		withdrawn: map[model.SKI]bool{}, replaced: map[model.SKI]bool{}, named: map[model.SKI]bool{},
	}
	for index := range s.hosts {
		s.hosts[index] = simulatedHost{
			directory:   cloneDirectory(memberCertificates{}),
			clockOffset: time.Duration(s.random.Int64N(int64(40*time.Minute))) - 20*time.Minute,
		}
	}
	s.active = &s.hosts[0]
	return s
}

func (s *simulation) runSchedule() {
	for range 150 {
		s.advanceTime()
		s.runRandomStep()
		if s.hasRecoveries && s.random.IntN(20) == 0 {
			s.backUpOrRecoverRepository()
		}
	}
	// Whatever has happened, a member can enrol on the active host.
	for _, asn := range simulatedASNs {
		s.advanceTime()
		certificate := s.enrolMember(asn, s.active)
		s.runDaemon(0)
		s.checkInvariant(s.findPublished(certificate.SKI) != nil, "a new enrolment is not published")
	}
}

// advanceTime keeps two commands further apart than the resolution of a certificate's dates.
func (s *simulation) advanceTime() {
	s.now = s.now.Add(3*issueTimeResolution + time.Duration(s.random.Int64N(int64(time.Second)<<s.random.IntN(14))))
}

func (s *simulation) runRandomStep() {
	asn := simulatedASNs[s.random.IntN(len(simulatedASNs))]
	host := &s.hosts[s.random.IntN(len(s.hosts))]
	switch choice := s.random.IntN(24); {
	case choice == 0:
		s.enrolMember(asn, host)
	case choice == 1:
		s.enrolMember(asn, &s.hosts[0], &s.hosts[1])
	case choice < 5:
		s.renewMember(asn, host)
	case choice == 5:
		s.revokeMember(asn, host)
	case choice < 9:
		s.advanceRollover(asn)
	case choice == 9:
		backup := cloneDirectory(host.directory)
		clear(backup.requests)
		host.backups = append(host.backups, backup)
	case choice == 10 && len(host.backups) > 0:
		host.directory = cloneDirectory(host.backups[s.random.IntN(len(host.backups))])
		s.members = nil
		s.counts["restores"]++
	case choice < 13:
		s.active = host
		s.members = nil
		s.counts["takeovers"]++
	default:
		s.runDaemon(0.15)
	}
}

func cloneDirectory(source memberCertificates) memberCertificates {
	clone := memberCertificates{map[uint32]*rpki.Certificate{}, slices.Clone(source.revoked), map[uint32]revocationRequest{}}
	maps.Copy(clone.current, source.current)
	maps.Copy(clone.requests, source.requests)
	return clone
}

func (s *simulation) checkInvariant(holds bool, violation string) {
	if !holds {
		s.t.Errorf("at %s: %s", s.now.Format(time.RFC3339), violation)
	}
}

func (s *simulation) generateSKI() (ski model.SKI) {
	s.lastID++
	binary.BigEndian.PutUint64(ski[:], uint64(s.lastID))
	return ski
}

// createCertificate returns a certificate without a key or a signature.
func (s *simulation) createCertificate(ski model.SKI, template rpki.CATemplate) *rpki.Certificate {
	s.lastID++
	fields := &x509.Certificate{
		SerialNumber: big.NewInt(s.lastID), Subject: pkix.Name{SerialNumber: template.KeyLabel},
		NotBefore: template.Validity.NotBefore.Truncate(time.Second), NotAfter: template.Validity.NotAfter.Truncate(time.Second),
	}
	if template.SerialNumber != nil {
		fields.SerialNumber = template.SerialNumber
	}
	return &rpki.Certificate{Certificate: fields, SKI: ski, RepositoryURI: template.RepositoryURI}
}

func (s *simulation) certifyKey(asn uint32, ski model.SKI, keyLabel string, host *simulatedHost) *rpki.Certificate {
	host.directory.current[asn] = s.createCertificate(ski, rpki.CATemplate{
		Validity: publisher.ComputeValidity(s.now.Add(host.clockOffset), memberLifetime),
		KeyLabel: keyLabel, RepositoryURI: publication.FormatPointURI("localhost", asn),
	})
	return host.directory.current[asn]
}

func (s *simulation) enrolMember(asn uint32, hosts ...*simulatedHost) (certificate *rpki.Certificate) {
	ski := s.generateSKI()
	s.enrolledAt[ski] = s.now
	s.commandedAt[asn] = s.now
	for _, host := range hosts {
		certificate = s.certifyKey(asn, ski, "", host)
	}
	return certificate
}

// renewMember renews whatever the host has. An operator who renews an enrolment that was never published certifies it anew.
func (s *simulation) renewMember(asn uint32, host *simulatedHost) {
	stored := host.directory.current[asn]
	if stored == nil {
		return
	}
	s.certifyKey(asn, stored.SKI, stored.GetKeyLabel(), host)
	if !s.withdrawn[stored.SKI] && s.findPublished(stored.SKI) == nil && s.ledger.GetMember(asn).EnrolmentSKI != stored.GetEnrolmentSKI() {
		s.enrolledAt[stored.GetEnrolmentSKI()] = s.now
		s.commandedAt[asn] = s.now
	}
}

func (s *simulation) revokeMember(asn uint32, host *simulatedHost) {
	now := s.now.Add(host.clockOffset)
	request := revocationRequest{ASN: asn, IssuedUntil: now.Add(-time.Hour), RequestedAt: now}
	request.EnrolmentSKI = host.directory.requests[asn].EnrolmentSKI
	if stored := host.directory.current[asn]; stored != nil {
		request.EnrolmentSKI = stored.GetEnrolmentSKI()
		s.named[request.EnrolmentSKI] = true
		host.directory.addRevoked(stored)
		delete(host.directory.current, asn)
	}
	host.directory.requests[asn] = request
	s.commandedAt[asn] = s.now
}

func (s *simulation) findPublished(ski model.SKI) *rpki.Certificate {
	for _, certificate := range s.published {
		if certificate.SKI == ski {
			return certificate
		}
	}
	return nil
}

// advanceRollover starts the replacement of a member's CA key, or ends it once the next key is published.
func (s *simulation) advanceRollover(asn uint32) {
	rollover, isRunning := s.rollovers[asn]
	if isRunning && s.findPublished(rollover.previousSKI) != nil {
		rollover.isSwitched = rollover.isSwitched || s.findPublished(rollover.next.SKI) != nil
		s.replaced[rollover.previousSKI] = rollover.isSwitched
		s.rollovers[asn] = rollover
		return
	}
	for _, current := range s.published {
		if ca.GetMemberASN(current) == asn {
			template := current.GetCATemplate()
			template.KeyLabel = fmt.Sprintf("%X%024X", current.GetEnrolmentSKI(), s.lastID)
			s.rollovers[asn] = keyRollover{asn: asn, previousSKI: current.SKI, next: s.createCertificate(s.generateSKI(), template)}
		}
	}
}

func (s *simulation) getView() follower.View {
	return follower.View{State: s.ledger, Position: s.ledger.GetPosition(), ClockOffset: -s.active.clockOffset}
}

// runDaemon runs one pass of the active host. Each write may fail, before or after it takes effect.
func (s *simulation) runDaemon(failureProbability float64) {
	hasFailed := func() bool { return s.random.Float64() < failureProbability }
	host := s.active
	if s.members == nil {
		s.members = newMemberSet(publisher.ReadBack{Certificates: s.published, Revocations: s.crl}, time.Hour)
	}
	in := memberInputs{
		ledger: s.getView(), stored: cloneDirectory(host.directory), now: s.now.Add(host.clockOffset),
		issueCertificate: func(subject *rpki.Certificate, template rpki.CATemplate) (*rpki.Certificate, error) {
			return s.createCertificate(subject.SKI, template), nil
		},
	}
	for _, asn := range slices.Sorted(maps.Keys(s.rollovers)) {
		in.rollovers = append(in.rollovers, s.rollovers[asn])
	}
	next, err := s.members.reconcileLedger(in, func(entries []ledger.Entry) (follower.View, error) {
		if !hasFailed() {
			s.ledger, _ = s.ledger.AppendEntries(ledger.Writer{Identity: "anchor", IsCA: true}, s.now, entries...)
			if !hasFailed() {
				return s.getView(), nil
			}
		}
		return follower.View{}, errPartition
	})
	if err != nil {
		s.checkInvariant(errors.Is(err, errPartition), err.Error())
		return
	}
	s.counts["ignored files"] += len(s.members.listIgnored(next))
	isStored := !hasFailed()
	if isStored {
		host.directory.current = next.current
		host.directory.revoked = next.revoked
	}
	if hasFailed() {
		s.members = nil
		return
	}
	s.publishMembers()
	if isStored && !hasFailed() {
		s.confirmRequests(host)
	}
}

func (s *simulation) publishMembers() {
	previous := s.published
	s.published = map[string]*rpki.Certificate{}
	for _, certificate := range slices.AppendSeq(slices.Collect(maps.Values(s.members.current)), maps.Values(s.members.successors)) {
		asn := ca.GetMemberASN(certificate)
		enrolledAt := s.enrolledAt[certificate.GetEnrolmentSKI()]
		s.published[ca.FormatCertificateName(certificate)] = certificate
		s.checkInvariant(!s.withdrawn[certificate.SKI], "a revoked or replaced CA key has returned")
		s.checkInvariant(!s.crl.HasCertificate(certificate), "a certificate on the CRL is published")
		s.checkInvariant(!enrolledAt.Before(s.effectiveAt[asn]), "an enrolment has undone a later enrolment or revocation")
		s.effectiveAt[asn] = enrolledAt
	}
	for name, certificate := range previous {
		if !isSameSerial(certificate, s.published[name]) {
			s.crl.AddSerial(publisher.FormatSerial(certificate.SerialNumber), s.now, certificate.NotAfter)
		}
		if s.findPublished(certificate.SKI) != nil {
			continue
		}
		s.withdrawn[certificate.SKI] = true
		asn := ca.GetMemberASN(certificate)
		if enrolmentSKI := certificate.GetEnrolmentSKI(); !s.named[enrolmentSKI] && !s.commandedAt[asn].After(s.enrolledAt[enrolmentSKI]) {
			isReplaced := s.replaced[certificate.SKI] && s.members.current[asn] != nil
			s.checkInvariant(isReplaced, "a member has lost its certificate without a later command")
			s.counts["replaced keys"]++
		}
	}
}

// confirmRequests ends each `federation revoke` of host.
func (s *simulation) confirmRequests(host *simulatedHost) {
	for asn, request := range host.directory.requests {
		requestedAt := request.RequestedAt.Add(-host.clockOffset)
		if current := s.members.current[asn]; current != nil {
			s.checkInvariant(s.enrolledAt[current.GetEnrolmentSKI()].After(requestedAt),
				"a confirmed revocation has left the member certified")
			s.counts["late revocations"]++
		} else if s.ledger.GetMember(asn).IsRevoked() && requestedAt.After(s.effectiveAt[asn]) {
			s.effectiveAt[asn] = requestedAt
		}
		s.counts["revocations"]++
	}
	clear(host.directory.requests)
}
