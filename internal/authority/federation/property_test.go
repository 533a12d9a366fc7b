package federation

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
)

var scheduleCount = flag.Uint64("schedules", 60, "number of schedules that the property test runs")

const certificateLifetime = 548 * 24 * time.Hour

// rolloverIDPrefix marks the decisions that end with their enrolment.
const rolloverIDPrefix = "rollover "

var simulatedASNs = []uint32{64500, 64501}

// simulatedHost is a trust anchor's host. Its clock is wrong, and is set at random times.
type simulatedHost struct {
	directory   simulatedDirectory
	backups     []simulatedDirectory
	clockOffset time.Duration
}

type simulatedDirectory struct {
	copied State
	// copiedIDs is simulation.listDecisionIDs as of copied.
	copiedIDs []string
	outbox    []command
}

// command is a Request with the model's account of what its host knew.
type command struct {
	Request
	knownIDs []string
}

// modelMember is the specification: a command applies only if its host knew all of decisionIDs, and ends are final. It has no clock.
type modelMember struct {
	enrolment              model.SKI
	keys                   []model.SKI
	tlsKey                 string
	prefixes               []netip.Prefix
	asns                   []uint32
	decisionIDs            []string
	endedKeys, endedTLSKey map[string]bool
}

// simulation runs the real rules, fold and ledger against modelMember.
type simulation struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	lastID uint64
	counts map[string]int

	hosts   [2]simulatedHost
	state   State
	commits [][]authority.Event
	ledger  *ledger.State

	members map[uint32]*modelMember
	// contents holds what each serial number has certified.
	contents map[string]string
}

func TestNoOutboxTakeoverOrRestoreUndoesADecision(t *testing.T) {
	counts := map[string]int{}
	for seed := range *scheduleCount {
		s := newSimulation(t, seed, counts)
		for range 120 {
			s.now = s.now.Add(time.Second + time.Duration(s.random.Int64N(int64(time.Second)<<s.random.IntN(14))))
			s.runRandomStep()
		}
		s.checkReplay()
		require.False(t, t.Failed(), "seed %d", seed)
	}
	t.Log(counts)
	for _, name := range []string{
		"enrolments", "overtaken enrolments", "revocations", "spared enrolments", "changes", "overtaken changes", "replaced keys", "repetitions",
		"replaced TLS keys", "overtaken TLS keys",
	} {
		require.Greater(t, counts[name], int(*scheduleCount)/10, name)
	}
}

func newSimulation(t *testing.T, seed uint64, counts map[string]int) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1_800_000_000, 0).UTC(), counts: counts, ledger: &ledger.State{},
		members: map[uint32]*modelMember{}, contents: map[string]string{},
	}
	for _, asn := range simulatedASNs {
		s.members[asn] = &modelMember{endedKeys: map[string]bool{}, endedTLSKey: map[string]bool{}}
	}
	return s
}

func (s *simulation) generateKey() (key Key) {
	s.lastID++
	binary.BigEndian.PutUint64(key.SKI[:], s.lastID)
	return key
}

func (s *simulation) runRandomStep() {
	asn := simulatedASNs[s.random.IntN(len(simulatedASNs))]
	host := &s.hosts[s.random.IntN(len(s.hosts))]
	if s.random.IntN(3) == 0 {
		host.clockOffset = time.Duration(s.random.IntN(36000)-18000) * time.Second
	}
	switch choice := s.random.IntN(20); {
	case choice < 10:
		isConnected := s.random.IntN(2) == 0
		if isConnected {
			host.directory.copied, host.directory.copiedIDs = s.state, s.listDecisionIDs()
		}
		s.queueCommand(host, asn, choice)
		if isConnected {
			s.drainOutbox(host)
		}
	case choice < 13:
		s.advanceRollover(asn)
	case choice == 13:
		host.backups = append(host.backups, host.directory)
	case choice == 14 && len(host.backups) > 0:
		host.directory = host.backups[s.random.IntN(len(host.backups))]
	case choice == 15:
		s.state = testutil.Must(Fold{}.DecodeState(testutil.Must(Fold{}.EncodeState(s.state))))
	default:
		s.drainOutbox(host)
	}
}

// queueCommand acts on what host knows, which is its copy and its outbox.
func (s *simulation) queueCommand(host *simulatedHost, asn uint32, choice int) {
	localTime := s.now.Add(host.clockOffset)
	known, knownIDs := host.directory.copied, slices.Clone(host.directory.copiedIDs)
	for _, queued := range host.directory.outbox {
		_, known = known.DecideRequests([]Request{queued.Request}, Clock{Now: s.now, Offset: -host.clockOffset})
		if known.Members[queued.ASN].HasRequest(queued.ID) {
			knownIDs = append(knownIDs, queued.ID)
		}
	}
	member := known.Members[asn]
	key := s.generateKey()
	request := NewRequest(fmt.Sprint(s.lastID), asn, localTime, known)
	certified := &Certification{Validity: Validity{localTime.Add(-time.Hour), localTime.Add(certificateLifetime)}}
	certified.IsIssued = s.random.IntN(2) == 0
	if s.random.IntN(2) == 0 {
		certified.Prefixes = &[]netip.Prefix{netip.MustParsePrefix(fmt.Sprintf("10.%d.0.0/16", s.random.IntN(4)))}
	}
	if s.random.IntN(2) == 0 {
		certified.ASNs = &[]uint32{asn, 65000 + s.random.Uint32N(4)}
	}
	switch {
	case choice < 2:
	case choice < 4 || !member.IsCertified():
		certified.Key, certified.TLSKey = key, key.SKI[:]
		request.EnrolmentSKI, request.Certification = key.SKI, certified
	default:
		certified.Key, certified.TLSKey = member.Enrolment.Keys.Value[0], member.TLSKeys[0]
		certified.Key.Serial = nil
		if choice < 9 {
			certified.TLSKey = key.SKI[:]
		}
		request.Certification = certified
	}
	host.directory.outbox = append(slices.Clip(host.directory.outbox), command{request, knownIDs})
}

// drainOutbox may crash before it has removed the committed requests.
func (s *simulation) drainOutbox(host *simulatedHost) {
	for _, queued := range host.directory.outbox {
		events, _ := s.state.DecideRequests([]Request{queued.Request}, Clock{Now: s.now, Offset: -host.clockOffset})
		s.applyToModel(queued, slices.ContainsFunc(events, func(event authority.Event) bool { return event.ID == queued.ID }))
		s.commitEvents(events...)
	}
	if s.random.IntN(5) > 0 {
		host.directory = simulatedDirectory{copied: s.state, copiedIDs: s.listDecisionIDs()}
	}
}

func (s *simulation) advanceRollover(asn uint32) {
	member := s.members[asn]
	switch len(member.keys) {
	case 1:
		key := s.generateKey()
		member.keys, member.decisionIDs = append(member.keys, key.SKI), append(member.decisionIDs, rolloverIDPrefix+key.SKI.String())
		s.commitEvents(NewSuccessorCertification(asn, member.enrolment, key, s.now))
	case 2:
		replaced := member.keys[0]
		member.keys, member.endedKeys[replaced.String()] = member.keys[1:], true
		s.counts["replaced keys"]++
		s.commitEvents(NewKeyReplacement(asn, replaced, s.now))
	}
}

func (m *modelMember) endEnrolment() {
	for _, ski := range m.keys {
		m.endedKeys[ski.String()], m.endedKeys["enrolment "+m.enrolment.String()], m.endedTLSKey[m.tlsKey] = true, true, true
	}
	m.keys = nil
	m.decisionIDs = slices.DeleteFunc(m.decisionIDs, func(id string) bool { return strings.HasPrefix(id, rolloverIDPrefix) })
}

func (s *simulation) listDecisionIDs() (ids []string) {
	for _, member := range s.members {
		ids = append(ids, member.decisionIDs...)
	}
	return ids
}

// applyToModel uses hasEvent only for a superseded command, which counts as a decision if it has revoked something or moved a revocation.
func (s *simulation) applyToModel(c command, hasEvent bool) {
	m, certified := s.members[c.ASN], c.Certification
	if slices.Contains(m.decisionIDs, c.ID) {
		s.counts["repetitions"]++
		return
	}
	isSuperseded := slices.ContainsFunc(m.decisionIDs, func(id string) bool { return !slices.Contains(c.knownIDs, id) })
	isCurrent := len(m.keys) > 0 && m.enrolment == c.EnrolmentSKI
	if hasEvent {
		m.decisionIDs = append(m.decisionIDs, c.ID)
	}
	switch {
	case certified == nil:
		require.True(s.t, hasEvent || isSuperseded, "a revocation must supersede the requests that other hosts have queued")
		if isCurrent || !isSuperseded {
			m.endEnrolment()
			s.counts["revocations"]++
		} else if len(m.keys) > 0 {
			s.counts["spared enrolments"]++
		}
		m.endedKeys["enrolment "+c.EnrolmentSKI.String()] = true
	case isSuperseded:
		s.counts[map[bool]string{true: "overtaken changes", false: "overtaken enrolments"}[isCurrent]]++
		if key := string(certified.TLSKey); certified.IsIssued && key != m.tlsKey {
			m.endedTLSKey[key] = true
			s.counts["overtaken TLS keys"]++
		}
	case isCurrent:
		require.True(s.t, hasEvent, "a command cannot tell that its request is committed")
		s.changeModel(m, certified)
	case !m.endedKeys["enrolment "+c.EnrolmentSKI.String()] && !m.endedTLSKey[string(certified.TLSKey)]:
		require.True(s.t, hasEvent, "an enrolment must supersede the requests that other hosts have queued")
		if len(m.keys) == 0 {
			m.prefixes, m.asns = nil, []uint32{c.ASN}
		}
		m.endEnrolment()
		m.enrolment, m.keys, m.tlsKey = c.EnrolmentSKI, []model.SKI{certified.Key.SKI}, string(certified.TLSKey)
		s.changeModel(m, certified)
		s.counts["enrolments"]++
	}
}

func (s *simulation) changeModel(m *modelMember, certified *Certification) {
	if certified.Prefixes != nil {
		m.prefixes = *certified.Prefixes
		s.counts["changes"]++
	}
	if certified.ASNs != nil {
		m.asns = *certified.ASNs
	}
	if key := string(certified.TLSKey); key != m.tlsKey && !m.endedTLSKey[key] {
		m.endedTLSKey[m.tlsKey], m.tlsKey = true, key
		s.counts["replaced TLS keys"]++
	}
}

// commitEvents also checks that the ledger accepts events, and that the previous state stays as it was.
func (s *simulation) commitEvents(events ...authority.Event) {
	previous := s.state
	before := fmt.Sprint(previous)
	s.state = Fold{}.ApplyCommit(previous, &authority.Commit{Events: events})
	require.Equal(s.t, before, fmt.Sprint(previous), "the fold has modified its argument")
	require.Equal(s.t, fmt.Sprint(s.state), fmt.Sprint(s.state.ApplyEvents(events...)), "a repeated commit has an effect")
	s.commits = append(s.commits, events)
	for _, event := range events {
		if slices.Contains(ledger.FederationKinds, event.Kind) {
			event.Basis = s.ledger.GetPosition()
			var refusals []*ledger.Refusal
			s.ledger, refusals = s.ledger.AppendEntries(ledger.Writer{Identity: "anchor", IsCA: true}, s.now, event.Entry)
			require.Nil(s.t, refusals[0])
		}
	}
	for asn, expected := range s.members {
		s.checkMember(s.state.Members[asn], expected)
		require.ElementsMatch(s.t, expected.keys, s.ledger.GetMember(asn).CAKeys, "the ledger certifies other keys")
	}
}

func (s *simulation) checkMember(member Member, expected *modelMember) {
	enrolment := member.Enrolment
	var keys []model.SKI
	for _, key := range enrolment.Keys.Value {
		keys = append(keys, key.SKI)
		require.False(s.t, expected.endedKeys[key.SKI.String()], "an ended CA key has returned")
		content := fmt.Sprint(key.SKI, enrolment.Prefixes.Value, enrolment.ASNs.Value, enrolment.Validity.NotAfter.Unix())
		if known, isKnown := s.contents[string(key.Serial)]; isKnown {
			require.Equal(s.t, known, content, "two certificates have one serial number")
		}
		s.contents[string(key.Serial)] = content
	}
	require.Equal(s.t, expected.keys, keys)
	for key := range expected.endedTLSKey {
		require.True(s.t, member.IsTLSKeyRevoked(TLSKey(key)), "an ended TLS authority is not revoked")
	}
	require.False(s.t, member.getLastDecisionTime().After(s.now.Add(time.Millisecond)), "the state has a future time")
	if len(keys) == 0 {
		require.Empty(s.t, member.TLSKeys)
		return
	}
	require.Equal(s.t, []TLSKey{TLSKey(expected.tlsKey)}, member.TLSKeys)
	require.Equal(s.t, fmt.Sprint(expected.prefixes, expected.asns), fmt.Sprint(enrolment.Prefixes.Value, enrolment.ASNs.Value))
	require.False(s.t, enrolment.Validity.NotBefore.After(s.now), "a certificate is not valid yet")
}

// checkReplay loses the commits after a random one, forks the log, and replays them as package authority does.
func (s *simulation) checkReplay() {
	lostState, forkIndex := s.state, s.random.IntN(len(s.commits)+1)
	recovered := State{}.ApplyEvents(slices.Concat(s.commits[:forkIndex]...)...)
	lost := slices.Concat(s.commits[forkIndex:]...)
	require.Equal(s.t, fmt.Sprint(lostState), fmt.Sprint(recovered.ApplyEvents(lost...)), "a replay without a fork gives another state")

	s.now = s.now.Add(time.Hour)
	host := &simulatedHost{directory: simulatedDirectory{copied: recovered}}
	for range 1 + s.random.IntN(3) {
		s.now = s.now.Add(time.Minute)
		s.queueCommand(host, simulatedASNs[s.random.IntN(len(simulatedASNs))], s.random.IntN(10))
	}
	isChanged, forkedState := map[string]bool{}, recovered
	for _, queued := range host.directory.outbox {
		var events []authority.Event
		events, forkedState = forkedState.DecideRequests([]Request{queued.Request}, Clock{Now: s.now})
		for _, event := range events {
			isChanged[Fold{}.GetSubject(event)] = true
			if event.Kind == kindTLSKeySet {
				isChanged[fmt.Sprint("tls/", event.Member)] = true
			}
		}
	}
	delete(isChanged, "")
	lost = slices.DeleteFunc(lost, func(event authority.Event) bool { return isChanged[Fold{}.GetSubject(event)] })
	s.checkMerge(forkedState.ApplyEvents(lost...), forkedState, lostState, recovered, isChanged)

	// A copy that starts at a checkpoint has only the state, and either branch may be the one in the repository.
	compareVersions := func(string) int { return 0 }
	for _, pair := range [][2]State{{forkedState, lostState}, {lostState, forkedState}} {
		merged, events := Fold{}.MergeState(pair[0], pair[1], compareVersions)
		s.checkMerge(merged, forkedState, lostState, recovered, isChanged)
		require.Equal(s.t, fmt.Sprint(merged), fmt.Sprint(merged.ApplyEvents(events...)), "the ledger's events have an effect")
		repeated, events := Fold{}.MergeState(merged, pair[1], compareVersions)
		require.Equal(s.t, fmt.Sprint(merged), fmt.Sprint(repeated), "a repeated merge has an effect")
		require.Empty(s.t, events)
	}
	for _, pair := range [][2]State{{recovered, lostState}, {lostState, recovered}} {
		merged, _ := Fold{}.MergeState(pair[0], pair[1], compareVersions)
		for asn, expected := range s.members {
			s.checkMember(merged.Members[asn], expected)
			require.Equal(s.t, lostState.Members[asn].Enrolment, merged.Members[asn].Enrolment, "a merge without a fork gives other certificates")
		}
	}
}

func (s *simulation) checkMerge(merged, forkedState, lostState, recovered State, isChanged map[string]bool) {
	for asn := range maps.Keys(merged.Members) {
		member, forked := merged.Members[asn], forkedState.Members[asn]
		for _, branch := range []Member{forked, lostState.Members[asn]} {
			require.False(s.t, member.IsCertified() && branch.IsEnrolmentEnded(member.Enrolment.SKI), "the merge certifies an ended enrolment")
			for _, revoked := range branch.RevokedTLSKeys {
				require.True(s.t, member.IsTLSKeyRevoked(revoked.Key), "the merge has lost a TLS revocation")
			}
		}
		if member.IsCertified() && member.Enrolment.SKI == forked.Enrolment.SKI && isChanged[fmt.Sprint("tls/", asn)] {
			require.Equal(s.t, forked.TLSKeys, member.TLSKeys, "the replay has undone a later TLS authority")
		}
		if member.IsCertified() && isChanged[fmt.Sprintf("member/%d/%s", asn, kindPrefixesSet)] && forked.IsCertified() &&
			!lostState.Members[asn].RevokedAt.After(recovered.Members[asn].RevokedAt) {
			require.Equal(s.t, forked.Enrolment.Prefixes.Value, member.Enrolment.Prefixes.Value, "the replay has undone later prefixes")
		}
		if isChanged[fmt.Sprintf("member/%d/admission", asn)] {
			require.Equal(s.t, forked.IsCertified(), member.IsCertified(), "the replay has undone a later enrolment or revocation")
			require.Equal(s.t, forked.Enrolment.SKI, member.Enrolment.SKI)
		}
	}
}

func FuzzDecodeState(f *testing.F) {
	f.Add(testutil.Must(Fold{}.EncodeState(State{Members: map[uint32]Member{64500: {TLSKeys: []TLSKey{{1}}}}})))
	f.Fuzz(func(t *testing.T, content []byte) {
		if state, err := (Fold{}).DecodeState(content); err == nil {
			require.NotNil(t, state.DescribeMembers())
		}
	})
}
