package repo

import (
	"fmt"
	"path"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// resumption withholds RRDP after an outage during which manifests have expired. A validator would drop their ROAs before the
// CAs can publish again, and a provider's remaining ROA would make a customer's routes invalid. It is safe for concurrent use.
type resumption struct {
	mutex sync.Mutex
	// availableAt is the last time with a leader, and resumedAt the first after the start or an outage. Both are on clock.Now.
	availableAt, resumedAt time.Duration

	// manifestMutex is separate, because the consensus loop must not wait while manifests are parsed.
	manifestMutex sync.Mutex
	manifests     expiryMonitor
}

// observeAvailability records that the replica has a leader, and returns how long ago its last outage of a cycle ended.
func (r *resumption) observeAvailability(now time.Duration, cycle model.Cycle) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.availableAt == 0 || now-r.availableAt > time.Duration(cycle) {
		r.resumedAt = now
	}
	r.availableAt = max(r.availableAt, now)
	return now - r.resumedAt
}

// hasExpiredOrigins reports whether validators would lack ROAs that their CA or the trust anchor is expected to publish again.
func (r *resumption) hasExpiredOrigins(current *state, now time.Time) bool {
	r.manifestMutex.Lock()
	defer r.manifestMutex.Unlock()
	if r.manifests == nil {
		r.manifests = expiryMonitor{}
	}
	for asn, owner := range current.Publishers {
		expiresAt := r.manifests.readExpiry(asn, owner, now).expiresAt
		if expiresAt.IsZero() || now.Before(expiresAt) || owner.Membership == membershipRevoked {
			continue
		}
		isRetained := hasROA(current.getPublisher(0).Objects, fmt.Sprintf(publication.RetainedPrefixFormat, asn))
		if asn == 0 || hasROA(owner.Objects, "") && !isRetained && !current.Ledger.GetMember(asn).OriginsEnd.IsSet() {
			return true
		}
	}
	return false
}

func hasROA(objects map[string][]byte, namePrefix string) bool {
	for uri := range objects {
		if path.Ext(uri) == rpki.ROAExtension && strings.HasPrefix(path.Base(uri), namePrefix) {
			return true
		}
	}
	return false
}
