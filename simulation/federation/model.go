package federation

import (
	"sync"
	"time"

	keymodel "pathseal.example/pathseal/internal/model"
)

// model holds the decisions that the federation has acknowledged. It shares nothing with the nodes, and uses the operator's clock.
type model struct {
	cycle time.Duration
	// revocations holds when a command or a CA first called each key revoked.
	revocations map[keymodel.SKI]time.Time
	// replacedKeys holds the old keys of durable rollovers, which must end up revoked.
	replacedKeys []keymodel.SKI
	// signingKeys holds the keys with which each router was seen to sign, in order.
	signingKeys map[*node][]keyUse
	// rolloverCounts and pendingRolloverCounts count the ended and the running 'rollover start' commands.
	rolloverCounts, pendingRolloverCounts map[*node]int
	// revokedMembers holds the networks that may be revoked. Their nodes are not judged.
	revokedMembers map[uint32]bool
	// servedAt is the last time at which the repository served, or had too few replicas.
	servedAt            time.Time
	freeze, hasExtraROA *register
}

type keyUse struct {
	ski       keymodel.SKI
	startedAt time.Time
}

func newModel(cycle time.Duration) model {
	return model{
		cycle: cycle, revokedMembers: map[uint32]bool{},
		revocations: map[keymodel.SKI]time.Time{}, signingKeys: map[*node][]keyUse{},
		rolloverCounts: map[*node]int{}, pendingRolloverCounts: map[*node]int{}, freeze: &register{}, hasExtraROA: &register{},
	}
}

func (m *model) addRevocation(ski keymodel.SKI) {
	if _, isKnown := m.revocations[ski]; !isKnown {
		m.revocations[ski] = time.Now()
	}
}

// isOverdue reports whether ski was revoked more than two cycles before instant.
func (m *model) isOverdue(ski keymodel.SKI, instant time.Time) bool {
	revokedAt, isRevoked := m.revocations[ski]
	return isRevoked && instant.Sub(revokedAt) > 2*m.cycle
}

// register is a setting that one operator changes.
type register struct {
	mutex sync.Mutex
	value bool
	// isUncertain means that the last write failed, so that either value is right.
	isUncertain bool
}

func (r *register) writeValue(value bool, send func() (isAcknowledged bool)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.value, r.isUncertain = value, !send()
}
