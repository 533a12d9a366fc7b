package router

import (
	"maps"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/view"
)

// retainedKeys holds the retired keys whose routes are still in use, as unsigned ones.
type retainedKeys struct {
	cycle model.Cycle
	mutex sync.Mutex
	// deadlines are values of clock.Now.
	deadlines map[model.KeyID]time.Duration
	// checkedVersion is the view.View.KeysVersion against which all of deadlines have been checked, or 0.
	checkedVersion uint64
}

// addKeys returns those of removed, the keys of previous that next lacks, whose routes P4 allows to stay in use.
func (k *retainedKeys) addKeys(previous, next *view.View, removed []model.KeyID, now view.Instant) rib.KeySet {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	added := rib.KeySet{}
	for _, id := range removed {
		revokedAt, isRetired := next.FindRetiredKey(id)
		if !isRetired || len(next.FindKeys(id)) > 0 {
			continue
		}
		// The revocation followed the read behind previous, whatever the wall clocks say.
		start := max(now.Boot-max(now.Wall.Sub(revokedAt), 0), previous.ReadAt)
		if deadline := start + k.cycle.RetiredKeyTimeout(); deadline > now.Boot {
			k.deadlines[id] = deadline
			k.checkedVersion = 0
			added[id] = true
		}
	}
	if next != nil && (previous == nil || previous.KeysVersion != next.KeysVersion) {
		// A peer may also be asked for its routes under a retired key that the view never held.
		for _, key := range next.RetiredKeys {
			remaining := k.cycle.RetiredKeyTimeout() - max(now.Wall.Sub(key.RevokedAt), 0)
			if remaining > 0 && k.deadlines[key.KeyID] == 0 && !previous.IsRetired(key.KeyID) {
				k.deadlines[key.KeyID], k.checkedVersion = now.Boot+remaining, 0
			}
		}
	}
	return added
}

// takeExpiredKeys removes and returns the keys that have reached their deadline, or that an emergency has made stolen ones.
func (k *retainedKeys) takeExpiredKeys(current *view.View, now time.Duration) (expired []model.KeyID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(k.deadlines) == 0 {
		return nil
	}
	isViewChecked := current.KeysVersion == k.checkedVersion
	k.checkedVersion = current.KeysVersion
	for id, deadline := range k.deadlines {
		switch {
		case isViewChecked && now < deadline:
		case len(current.FindKeys(id)) > 0:
			delete(k.deadlines, id) // A repository recovery has lost the revocation.
		case now >= deadline || !current.IsRetired(id):
			delete(k.deadlines, id)
			expired = append(expired, id)
		}
	}
	return expired
}

// computeDelay returns the time until takeExpiredKeys is due.
func (k *retainedKeys) computeDelay(now time.Duration) time.Duration {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delay := k.cycle.PollInterval()
	for _, deadline := range k.deadlines {
		delay = min(delay, deadline-now)
	}
	return delay
}

func (k *retainedKeys) listKeys() []model.KeyID {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Collect(maps.Keys(k.deadlines))
}

func (k *retainedKeys) hasKey(id model.KeyID) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.deadlines[id] != 0
}

// listNoLongerRetired returns the retired keys of previous that are not retired in next.
func listNoLongerRetired(previous, next *view.View) (ids []model.KeyID) {
	if previous == nil || previous.KeysVersion == next.KeysVersion {
		return nil
	}
	for _, key := range previous.RetiredKeys {
		if !next.IsRetired(key.KeyID) {
			ids = append(ids, key.KeyID)
		}
	}
	return ids
}

// IsRetired implements ingress.Validator.
func (s *validationSnapshot) IsRetired(id model.KeyID) bool { return s.retainedKeys.hasKey(id) }
