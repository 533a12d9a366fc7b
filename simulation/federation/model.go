package federation

import (
	"time"

	keymodel "pathseal.example/pathseal/internal/model"
)

// model holds the decisions that the federation has acknowledged. It shares nothing with the nodes, and uses the operator's clock.
type model struct {
	cycle time.Duration
	// revocations holds when a command or a CA first called each key revoked.
	revocations      map[keymodel.SKI]time.Time
	revocationWrites map[keymodel.SKI]*write
	// replacedKeys holds the old keys of durable rollovers, which must end up revoked.
	replacedKeys []replacedKey
	// signingKeys holds the keys with which each router was seen to sign, in order.
	signingKeys map[*node][]keyUse
	// rolloverCounts and pendingRolloverCounts count the ended and the running 'rollover start' commands.
	rolloverCounts, pendingRolloverCounts map[*node]int
	// unfinishedCARolloverCounts counts the running and the failed 'ca rollover' commands of each network.
	unfinishedCARolloverCounts map[uint32]int
	// revokedMembers holds the networks that may be revoked. Their nodes are not judged.
	revokedMembers map[uint32]bool
	// servedAt is the last time at which the repository served, or had too few replicas.
	servedAt  time.Time
	registers []*register
	// revokedViewerCount counts the 'tls revoke' commands.
	revokedViewerCount int
	// stored holds the writes that the repository must have, and lossCount counts the steps that may have removed some.
	stored    writeSet
	lossCount int
	// servingSince is zero unless a majority of the replicas serves.
	servingSince time.Time
}

type replacedKey struct {
	ski     keymodel.SKI
	request *write
}

type keyUse struct {
	ski       keymodel.SKI
	startedAt time.Time
}

func newModel(cycle time.Duration) model {
	return model{
		cycle: cycle, revokedMembers: map[uint32]bool{}, unfinishedCARolloverCounts: map[uint32]int{},
		revocations: map[keymodel.SKI]time.Time{}, signingKeys: map[*node][]keyUse{},
		rolloverCounts: map[*node]int{}, pendingRolloverCounts: map[*node]int{},
		revocationWrites: map[keymodel.SKI]*write{}, stored: writeSet{},
	}
}

// addRevocation returns the write that revokes the key ski of network asn.
func (m *model) addRevocation(asn uint32, ski keymodel.SKI) *write {
	if _, isKnown := m.revocations[ski]; !isKnown {
		m.revocations[ski], m.revocationWrites[ski] = time.Now(), &write{kind: kindRevocation, asn: asn}
	}
	return m.revocationWrites[ski]
}

// isOverdue reports whether ski was revoked more than two cycles before instant.
func (m *model) isOverdue(ski keymodel.SKI, instant time.Time) bool {
	revokedAt, isRevoked := m.revocations[ski]
	return isRevoked && instant.Sub(revokedAt) > 2*m.cycle
}
