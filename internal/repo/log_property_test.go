package repo

import (
	"crypto"
	"crypto/sha1"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/repo/consensus"
)

// modelWrite is one decision. Its value, which is unique, is its key in a writeSet.
type modelWrite struct {
	subject string
	// replaced is the value that its author saw, or "".
	replaced string
	// isRevocation means that subject names a key.
	isRevocation bool
}

// writeSet is the model of a holder: the writes that have reached it.
type writeSet map[string]bool

func joinSets(sets ...writeSet) writeSet {
	union := writeSet{}
	for _, set := range sets {
		maps.Copy(union, set)
	}
	return union
}

type modelBackup struct {
	directory     string
	saved, queued writeSet
}

// modelHost is a CA, or a federation cache.
type modelHost struct {
	modelBackup
	isCA   bool
	log    *testLog
	memory writeSet
}

type modelSnapshot struct {
	content []byte
	writes  writeSet
}

// logModel runs random operations on the real client and state machine. It tracks only which holder each write has reached.
type logModel struct {
	t          *testing.T
	random     *rand.Rand
	member     testCA
	repository *memoryRepository
	hosts      []*modelHost
	backups    []modelBackup
	snapshots  []modelSnapshot

	writes map[string]modelWrite
	// stored has the writes that have reached the repository, and decided each subject's last write since its last loss of data.
	stored        writeSet
	decided       map[string]string
	hasCheckpoint bool
}

func (m *logModel) openHost(host *modelHost) {
	options := logclient.Options[logtest.Values]{
		ID: m.member.getLogID(), Fold: logtest.Fold{}, Repository: m.repository, Directory: host.directory,
		IsTrustedKey: func(ski model.SKI) bool { return ski == m.member.Certificate.SKI },
	}
	if host.isCA {
		options.GetSigner = func() crypto.Signer { return m.member.Key }
	}
	host.log, host.memory = testutil.Must(logclient.Open(options)), joinSets(host.saved)
}

func (m *logModel) copyDirectory(source modelBackup) modelBackup {
	copied := modelBackup{m.t.TempDir(), joinSets(source.saved), joinSets(source.queued)}
	if source.directory != "" {
		require.NoError(m.t, os.CopyFS(copied.directory, os.DirFS(source.directory)))
	}
	return copied
}

func (m *logModel) getChain() authority.Chain { return m.repository.getLog(m.member.getLogID()).Chain }

// synchronizeHost is a start or a takeover.
func (m *logModel) synchronizeHost(host *modelHost) {
	view, err := host.log.Synchronize(m.t.Context())
	require.NoError(m.t, err)
	m.stored = joinSets(m.stored, host.memory)
	if host.isCA && view.Revision > 0 {
		m.stored, host.queued = joinSets(m.stored, host.queued), nil
	}
	host.memory = joinSets(m.stored)
	if len(m.getChain().Forked) > 0 { // A cache leaves forked commits to the repository.
		require.False(m.t, host.isCA)
		maps.DeleteFunc(host.memory, func(value string, _ bool) bool { return view.State[m.writes[value].subject] != value })
		return
	}
	m.checkState(view.State)
}

func (m *logModel) checkState(state logtest.Values) {
	for subject, value := range m.decided {
		require.Equal(m.t, value, state[subject], "a start, takeover, restore or merge has undone the decision about %s", subject)
	}
	for value := range m.stored {
		write := m.writes[value]
		require.NotEmpty(m.t, state[write.subject], "write %s about %s is lost although a holder had it", value, write.subject)
		for earlier := write.replaced; earlier != ""; earlier = m.writes[earlier].replaced {
			require.NotEqual(m.t, earlier, state[write.subject], "write %s had replaced that value of %s", value, write.subject)
		}
		if write.isRevocation {
			ski := sha1.Sum([]byte(write.subject))
			require.True(m.t, m.repository.Ledger.IsKeyRevoked(firstASN, ski), "the ledger lacks revocation %s", value)
		}
	}
}

func (m *logModel) addWrite(write modelWrite) (value string, event authority.Event) {
	value = fmt.Sprint("value", len(m.writes))
	if write.subject == "" {
		write.subject = "subject of " + value
	}
	m.writes[value] = write
	event = logtest.NewEvent(write.subject, value)
	if write.isRevocation {
		event.Kind, event.Member, event.Cause = ledger.KindKeyRevoked, firstASN, ledger.CauseEmergency
		event.SKI = sha1.Sum([]byte(write.subject))
	}
	return value, event
}

// commitWrite is a command or a reload. The host may not have noticed a recovery, and may not get the reply.
func (m *logModel) commitWrite(host *modelHost) {
	write := modelWrite{subject: fmt.Sprint("router", m.random.IntN(4))}
	if m.random.IntN(3) == 0 {
		write = modelWrite{isRevocation: true}
	}
	var value string
	_, err := host.log.Commit(m.t.Context(), func(view testView) (change testChange, err error) {
		var event authority.Event
		write.replaced = view.State[write.subject]
		value, event = m.addWrite(write)
		if m.random.IntN(400) == 0 {
			event.Data = []byte(strings.Repeat("0", 600<<10))
		}
		if view.Revision == 0 {
			change.Seed = &logtest.Values{}
		}
		change.Events, change.WithoutLease = []authority.Event{event}, true
		m.repository.losesNextReply = len(m.getChain().Forked) == 0 && host.log.GetHead() == m.getChain().GetHash() && m.random.IntN(8) == 0
		return change, nil
	})
	m.stored = joinSets(m.stored, host.memory)
	if len(m.getChain().Forked) == 0 {
		host.memory = joinSets(m.stored)
	}
	if m.stored[value] = true; !errors.Is(err, errReplyLost) {
		require.NoError(m.t, err)
		host.memory[value] = true
	}
	m.decided[m.writes[value].subject] = value
}

// loseData is `repo recover` from an earlier disk, or a rollback of all disks.
func (m *logModel) loseData(startsEpoch bool) {
	snapshot := m.snapshots[m.random.IntN(len(m.snapshots))]
	restored := testutil.Must(decodeState(snapshot.content))
	if startsEpoch {
		testutil.Must(beginEpoch(restored, consensus.Lineage{Epoch: uint64(len(m.snapshots)) + m.repository.Position.Epoch + 1000}))
	}
	m.repository.state, m.stored, m.decided = restored, joinSets(snapshot.writes), map[string]string{}
}

func (m *logModel) takeSnapshot() {
	m.snapshots = append(m.snapshots, modelSnapshot{testutil.Must(encodeState(m.repository.state)), joinSets(m.stored)})
}

func (m *logModel) runOperation() {
	host := m.hosts[m.random.IntN(len(m.hosts))]
	switch choice := m.random.IntN(24); {
	case choice < 7 && host.isCA:
		m.commitWrite(host)
	case choice < 11:
		m.synchronizeHost(host)
	case choice < 14:
		require.NoError(m.t, host.log.SaveCopy())
		host.saved = joinSets(host.memory)
	case choice == 14: // A crash.
		m.openHost(host)
	case choice == 15:
		m.backups = append(m.backups, m.copyDirectory(host.modelBackup))
	case choice == 16: // A restore of any host's earlier directory, or of an empty one.
		host.modelBackup = m.copyDirectory(m.backups[m.random.IntN(len(m.backups))])
		m.openHost(host)
	case choice == 17 && host.isCA:
		value, event := m.addWrite(modelWrite{isRevocation: true})
		require.NoError(m.t, host.log.Enqueue(event))
		host.queued = joinSets(host.queued, writeSet{value: true})
	case choice == 18 && m.getChain().GetRevision() > 0:
		value, event := m.addWrite(modelWrite{})
		event.Kind, event.Member = ledger.KindQuarantined, firstASN
		m.repository.appendAsOperator(event.Entry)
		m.stored[value], m.decided[event.Router] = true, value
	case choice == 19 || choice == 20:
		m.takeSnapshot()
	case choice == 21 || choice == 22:
		m.loseData(choice == 21)
	case choice == 23 && !m.hasCheckpoint && host.isCA:
		m.synchronizeHost(host)
		m.writeCheckpoint(host.log.GetView())
	}
}

// writeCheckpoint adds the only checkpoint of a run. Like one of v0.4.0 it has no versions, so a second could hide a change.
func (m *logModel) writeCheckpoint(view testView) {
	if view.Revision == 0 {
		return
	}
	commit := authority.Commit{
		Log: m.member.getLogID(), Revision: view.Revision + 1, Previous: m.getChain().GetHash(),
		Checkpoint: testutil.Must(logtest.Fold{}.EncodeState(view.State)),
	}
	testutil.Must(m.repository.WriteLog(m.t.Context(), newLogWrite(&commit, m.member.Key)))
	m.hasCheckpoint = true
}

func TestLogMatchesAModelOfCommandsCrashesRestoresAndRecoveries(t *testing.T) {
	initial, member := newCertifiedState(t, authorityFormatVersion)
	seeds := []uint64{86, 111} // In these, a replay once mistook a decision that the fork also had for a later one.
	for seed := range uint64(30) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &logModel{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), member: member, repository: newMemoryRepository(initial.state),
				backups: []modelBackup{{}}, writes: map[string]modelWrite{}, stored: writeSet{}, decided: map[string]string{},
			}
			m.takeSnapshot()
			for _, isCA := range []bool{false, true, true} {
				host := &modelHost{modelBackup: m.copyDirectory(modelBackup{}), isCA: isCA}
				m.openHost(host)
				m.hosts = append(m.hosts, host)
			}
			for range 120 {
				m.runOperation()
			}
			for _, host := range append(m.hosts, m.hosts...) {
				m.synchronizeHost(host)
			}
			for _, host := range m.hosts[:2] {
				m.synchronizeHost(host)
				require.Equal(t, m.hosts[2].log.GetView().State, host.log.GetView().State)
			}
		})
	}
}
