package repo

import (
	"crypto"
	"crypto/sha1"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

var mergeSeedCount = flag.Uint64("merge-seeds", 8, "number of seeds for each log in the property tests of the merge")

// decision gives a subject a value. mergeModel.decisions orders all of them, whichever branch or outbox they are in.
type decision struct{ subject, value string }

// obsoleteValue is that of a setting of a revoked member.
const obsoleteValue = "obsolete"

// knowledge maps a subject to 1 + the index of the latest decision about it that has reached a holder.
type knowledge map[string]int

func joinKnowledge(parts ...knowledge) knowledge {
	joined := knowledge{}
	for _, part := range parts {
		for subject, number := range part {
			joined[subject] = max(joined[subject], number)
		}
	}
	return joined
}

type mergeDisk struct {
	directory     string
	saved, queued knowledge
}

type mergeHolder[State any] struct {
	mergeDisk
	isCA   bool
	log    *logclient.Log[State]
	memory knowledge
}

type mergeBackup struct {
	content []byte
	stored  knowledge
}

// mergeModel checks that each subject has the value of the latest decision that has reached the repository, or of a later one.
// The model has no commits, checkpoints or versions.
type mergeModel[State any] struct {
	t      *testing.T
	random *rand.Rand
	signer testCA
	fold   authority.Fold[State]
	// drawDecision returns the events of a random command, or of a reload if isQueued. number is unique.
	drawDecision func(random *rand.Rand, state State, number int, isQueued bool) ([]authority.Event, []decision)
	getValue     func(state State, repository *memoryRepository, subject string) string

	repository *memoryRepository
	holders    []*mergeHolder[State]
	disks      []mergeDisk
	backups    []mergeBackup
	decisions  []decision
	stored     knowledge
	epoch      uint64
}

func (m *mergeModel[State]) getChain() authority.Chain {
	return m.repository.getLog(m.signer.getLogID()).Chain
}

func (m *mergeModel[State]) copyDisk(source mergeDisk) mergeDisk {
	copied := mergeDisk{m.t.TempDir(), source.saved, source.queued}
	if source.directory != "" {
		require.NoError(m.t, os.CopyFS(copied.directory, os.DirFS(source.directory)))
	}
	return copied
}

func (m *mergeModel[State]) openHolder(holder *mergeHolder[State]) {
	options := logclient.Options[State]{
		ID: m.signer.getLogID(), Fold: m.fold, Repository: m.repository, Directory: holder.directory,
		IsTrustedKey: func(model.SKI) bool { return true },
	}
	if holder.isCA {
		options.GetSigner = func() crypto.Signer { return m.signer.Key }
	}
	holder.log, holder.memory = testutil.Must(logclient.Open(options)), holder.saved
}

func (m *mergeModel[State]) addDecisions(decisions []decision) knowledge {
	added := knowledge{}
	for _, decided := range decisions {
		m.decisions = append(m.decisions, decided)
		added[decided.subject] = len(m.decisions)
	}
	return added
}

func (m *mergeModel[State]) synchronizeHolder(holder *mergeHolder[State]) {
	view, err := holder.log.Synchronize(m.t.Context())
	require.NoError(m.t, err)
	m.stored = joinKnowledge(m.stored, holder.memory)
	if holder.isCA && view.Revision > 0 {
		m.stored, holder.queued = joinKnowledge(m.stored, holder.queued), nil
	}
	if len(m.getChain().Forked) > 0 { // A cache keeps what it had, and leaves the replay to a CA.
		require.False(m.t, holder.isCA)
		return
	}
	holder.memory = m.stored
	for _, subject := range slices.Sorted(maps.Keys(m.stored)) {
		actual := decision{subject, m.getValue(view.State, m.repository, subject)}
		latest := m.decisions[m.stored[subject]-1]
		require.True(m.t, actual.value == obsoleteValue || slices.Contains(m.decisions[m.stored[subject]-1:], actual),
			"%s has the value %q, expected %q or a later one", subject, actual.value, latest.value)
	}
}

func (m *mergeModel[State]) commitDecision(holder *mergeHolder[State]) {
	m.synchronizeHolder(holder)
	var decisions []decision
	_, err := holder.log.Commit(m.t.Context(), func(view logclient.View[State]) (change logclient.Change[State], _ error) {
		if view.Revision == 0 {
			change.Seed = new(State)
		}
		change.Events, decisions = m.drawDecision(m.random, view.State, len(m.decisions), false)
		change.WithoutLease = true
		return change, nil
	})
	require.NoError(m.t, err)
	m.stored = joinKnowledge(m.stored, m.addDecisions(decisions))
	holder.memory = m.stored
}

// restoreBackup is `repo recover`, or a rollback of all disks.
func (m *mergeModel[State]) restoreBackup(backup mergeBackup, startsEpoch bool) {
	restored := testutil.Must(decodeState(backup.content))
	if m.epoch++; startsEpoch {
		testutil.Must(beginEpoch(restored, consensus.Lineage{Epoch: m.epoch}))
	}
	m.repository.state, m.stored = restored, backup.stored
}

func (m *mergeModel[State]) takeBackup() mergeBackup {
	return mergeBackup{testutil.Must(encodeState(m.repository.state)), m.stored}
}

func (m *mergeModel[State]) runOperation() {
	holder := m.holders[m.random.IntN(len(m.holders))]
	switch choice := m.random.IntN(32); {
	case choice < 10 && holder.isCA:
		m.commitDecision(holder)
	case choice < 13:
		m.synchronizeHolder(holder)
	case choice < 18 && holder.isCA:
		m.synchronizeHolder(holder)
		require.NoError(m.t, holder.log.WriteCheckpoint(m.t.Context()))
	case choice < 21:
		require.NoError(m.t, holder.log.SaveCopy())
		holder.saved = holder.memory
	case choice == 21: // A crash.
		m.openHolder(holder)
	case choice == 22:
		m.disks = append(m.disks, m.copyDisk(holder.mergeDisk))
	case choice == 23: // An empty directory, or an earlier one of any holder.
		holder.mergeDisk = m.copyDisk(m.disks[m.random.IntN(len(m.disks))*m.random.IntN(2)])
		m.openHolder(holder)
	case choice < 27 && holder.isCA:
		if events, decisions := m.drawDecision(m.random, holder.log.GetView().State, len(m.decisions), true); len(events) > 0 {
			require.NoError(m.t, holder.log.Enqueue(events...))
			holder.queued = joinKnowledge(holder.queued, m.addDecisions(decisions))
		}
	case choice < 29:
		m.backups = append(m.backups, m.takeBackup())
	case choice < 31:
		m.restoreBackup(m.backups[m.random.IntN(len(m.backups))], choice == 29)
	default: // A change of the number of replicas.
		m.restoreBackup(m.takeBackup(), true)
	}
}

func runMergeModel[State any](t *testing.T, initial *state, template mergeModel[State]) {
	for seed := range *mergeSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := template
			m.t, m.random, m.repository, m.disks = t, rand.New(rand.NewPCG(seed, 52)), newMemoryRepository(initial), []mergeDisk{{}}
			m.backups, m.epoch = []mergeBackup{m.takeBackup()}, initial.Position.Epoch
			for _, isCA := range []bool{false, false, true, true} {
				holder := &mergeHolder[State]{mergeDisk: m.copyDisk(mergeDisk{}), isCA: isCA}
				m.openHolder(holder)
				m.holders = append(m.holders, holder)
			}
			for range 150 {
				m.runOperation()
			}
			for _, index := range append(m.random.Perm(len(m.holders)), 2, 3) {
				m.synchronizeHolder(m.holders[index])
			}
		})
	}
}

func createModelPayload(index int) memberlog.Payload {
	prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index)}), 16)
	return memberlog.Payload{ROAPrefix: rpki.ROAPrefix{Prefix: prefix, MaxLength: 16}, ASN: firstASN}
}

func drawMemberDecision(random *rand.Rand, state memberlog.State, number int, isQueued bool) ([]authority.Event, []decision) {
	author := memberlog.Author{Member: firstASN, Actor: "pathseal://as64500/operator/ann"}
	index, isSet := random.IntN(3), random.IntN(2) == 0
	name, choice := fmt.Sprint("r", index), random.IntN(8)
	if isQueued {
		choice %= 5
	}
	newDecision := func(kind string, value any, events ...authority.Event) ([]authority.Event, []decision) {
		return events, []decision{{fmt.Sprint(kind, " ", index), fmt.Sprint(value)}}
	}
	switch choice {
	case 0, 1:
		other := index + 1 + random.IntN(2)
		added, removed := memberlog.ROAs{createModelPayload(index)}, memberlog.ROAs{createModelPayload(other)}
		return author.RequestROAs(added, removed), []decision{{fmt.Sprint("roa ", index), "true"}, {fmt.Sprint("roa ", other), "false"}}
	case 2:
		if !isSet {
			return newDecision("router", "0 true", author.RemoveRouter(name))
		}
		return newDecision("router", fmt.Sprint(number+1, " false"), author.EnrolRouter(memberlog.Router{Name: name, ASN: uint32(number + 1)})...)
	case 3:
		record := aspa.Record{Customer: uint32(firstASN + index)}
		if isSet {
			record.Providers = []uint32{uint32(number + 1)}
		}
		return newDecision("aspa", record.Providers, author.ChangeASPA(record))
	case 4:
		index = 0
		return newDecision("freeze", fmt.Sprint(isSet, isSet), author.SetFreeze(isSet))
	case 5:
		entry := ledger.Entry{Kind: ledger.KindQuarantineLifted, Member: firstASN, Router: name}
		if isSet {
			entry.Kind = ledger.KindQuarantined
		}
		return newDecision("quarantine", isSet, authority.Event{Entry: entry})
	}
	if tokens := state.JoinTokens; len(tokens) > 0 && isSet {
		digest := tokens[random.IntN(len(tokens))].Digest
		return []authority.Event{author.RevokeToken(digest)}, []decision{{"token " + digest, "true true"}}
	}
	index = number
	token := memberlog.JoinToken{Digest: fmt.Sprint(number), ExpiresAt: time.Unix(1<<33, 0)}
	return newDecision("token", "true false", author.IssueToken(token))
}

func getMemberValue(state memberlog.State, repository *memoryRepository, subject string) string {
	recorded := &repository.Ledger
	var kind string
	var index int
	testutil.Must(fmt.Sscan(subject, &kind, &index))
	name := fmt.Sprint("r", index)
	switch kind {
	case "roa":
		return fmt.Sprint(slices.Contains(state.ROAs, createModelPayload(index)))
	case "router":
		router, _ := state.Routers.FindRouter(name)
		return fmt.Sprint(router.ASN, recorded.GetRouter(firstASN, name).Decommission.IsSet())
	case "aspa":
		return fmt.Sprint(state.ASPAs.GetRecord(uint32(firstASN + index)).Providers)
	case "freeze":
		return fmt.Sprint(state.IsFrozen(), recorded.GetMember(firstASN).Freeze.IsSet())
	case "quarantine":
		return fmt.Sprint(recorded.GetRouter(firstASN, name).Quarantine.IsSet())
	}
	token, isFound := state.JoinTokens.FindToken(fmt.Sprint(index))
	return fmt.Sprint(isFound, token.IsRevoked)
}

func TestMemberLogKeepsTheLatestDecisionOfEveryHolder(t *testing.T) {
	initial, member := newCertifiedState(t, authorityFormatVersion)
	runMergeModel(t, initial.state, mergeModel[memberlog.State]{
		signer: member, fold: memberlog.Fold{}, drawDecision: drawMemberDecision, getValue: getMemberValue,
	})
}

// drawFederationDecision admits a new member, or changes or revokes a certified one. A revocation is final, so it is a subject of its own.
func drawFederationDecision(random *rand.Rand, state federation.State, number int, isQueued bool) ([]authority.Event, []decision) {
	if isQueued { // The federation's requests are decided at their commit.
		return nil, nil
	}
	asns := slices.DeleteFunc(state.ListASNs(), func(asn uint32) bool { return !state.Members[asn].IsCertified() })
	asn, now := uint32(65000+number), time.Now()
	choice := random.IntN(6)
	if choice > 1 && len(asns) > 0 {
		asn = asns[random.IntN(len(asns))]
	}
	member := state.Members[asn]
	request := federation.NewRequest(fmt.Sprint(number), asn, now, state)
	decisions := []decision{{fmt.Sprint("revoked ", asn), "true true"}}
	if choice != 2 || !member.IsCertified() {
		request.EnrolmentSKI = sha1.Sum(fmt.Append(nil, asn))
		request.Certification = &federation.Certification{
			Key: federation.Key{SKI: request.EnrolmentSKI}, Validity: federation.Validity{NotBefore: now, NotAfter: now.Add(time.Hour)},
		}
		decisions = []decision{{fmt.Sprint("admitted ", asn), "true true"}}
		if choice%2 == 0 {
			prefixes := []netip.Prefix{netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(number >> 8), byte(number)}), 24)}
			request.Certification.Prefixes = &prefixes
			decisions = append(decisions, decision{fmt.Sprint("prefixes ", asn), fmt.Sprint(prefixes)})
		} else {
			request.Certification.TLSKey = fmt.Append(nil, number)
			decisions = append(decisions, decision{fmt.Sprint("tls ", asn), fmt.Sprintf("[%d]", number)})
		}
	}
	events, _ := state.DecideRequests([]federation.Request{request}, federation.Clock{Now: now})
	return events, decisions
}

func getFederationValue(state federation.State, repository *memoryRepository, subject string) string {
	var kind string
	var asn uint32
	testutil.Must(fmt.Sscan(subject, &kind, &asn))
	member, ski := state.Members[asn], model.SKI(sha1.Sum(fmt.Append(nil, asn)))
	isEnded, recorded := member.IsEnrolmentEnded(ski) && !member.IsCertified(), repository.Ledger.GetMember(asn)
	// If the log has started at a checkpoint, the ledger derives the earlier enrolments from publications, which the model lacks.
	chain := repository.getLog(authority.ID{}).Chain
	isEndRecorded := slices.Contains(recorded.RevokedEnrolments, ski) || uint64(len(chain.Hashes)) < chain.GetRevision()
	switch {
	case kind == "revoked":
		return fmt.Sprint(isEnded && len(member.TLSKeys) == 0, isEndRecorded)
	case kind == "admitted":
		return fmt.Sprint(isEnded || member.IsEnrolledAs(ski), isEndRecorded || recorded.EnrolmentSKI == ski)
	case isEnded:
		return obsoleteValue
	case kind == "prefixes":
		return fmt.Sprint(member.Enrolment.Prefixes.Value)
	}
	return fmt.Sprintf("%s", member.TLSKeys)
}

func TestFederationLogKeepsTheLatestDecisionOfEveryHolder(t *testing.T) {
	initial, _ := newCertifiedState(t, authorityFormatVersion)
	runMergeModel(t, initial.state, mergeModel[federation.State]{
		signer: newTestAnchor(), fold: federation.Fold{}, drawDecision: drawFederationDecision, getValue: getFederationValue,
	})
}

func TestOnlyALaterCheckpointOfV040ReplacesARecoveredLog(t *testing.T) {
	initial, member := newCertifiedState(t, authorityFormatVersion)
	now := time.Now()
	seed := authority.Commit{Log: member.getLogID(), Revision: 1, Time: now, Checkpoint: []byte("{}")}
	for name, change := range map[string]func(*authority.Commit){
		"":         func(*authority.Commit) {},
		"earlier":  func(c *authority.Commit) { c.Time = now.Add(-time.Hour) },
		"versions": func(c *authority.Commit) { c.SetVersions(authority.Versions{}) },
	} {
		repository := newMemoryRepository(initial.state)
		testutil.Must(repository.WriteLog(t.Context(), newLogWrite(&seed, member.Key)))
		testutil.Must(beginEpoch(repository.state, consensus.Lineage{Epoch: repository.Position.Epoch + 1}))
		lost := authority.Commit{Log: seed.Log, Revision: 9, Previous: authority.Hash{1}, Time: now.Add(time.Hour), Checkpoint: []byte("{}")}
		change(&lost)
		content := testutil.Must(lost.Encode(member.Key)).Content
		testutil.Must(repository.PushLog(t.Context(), api.LogPush{Log: seed.Log, Commits: [][]byte{content}}))
		chain := repository.getLog(seed.Log).Chain
		require.Equal(t, []bool{name == "", name != ""}, []bool{chain.GetRevision() == 9, len(chain.Forked) == 1}, name)
	}
}
