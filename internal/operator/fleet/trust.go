package fleet

import (
	"context"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// trustTimeout limits how long an unreachable repository delays the first request to a member's daemon.
	trustTimeout  = 2 * time.Second
	trustLifetime = 30 * time.Second
)

// trustReader applies the federation's TLS revocations to an operator's credentials, whose ca.pem lacks all later ones.
type trustReader struct {
	fleet       *Fleet
	credentials *identity.Credentials
	mutex       sync.Mutex
	readAt      time.Time
}

// RefreshTrust does now what the first request to a member's daemon would otherwise wait for.
func (f *Fleet) RefreshTrust(ctx context.Context) {
	if f.trust != nil {
		f.trust.refreshTrust(ctx)
	}
}

// refreshTrust reads the revocations from the first listed replica that answers, unless it has tried within trustLifetime.
func (r *trustReader) refreshTrust(ctx context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.readAt) < trustLifetime {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), trustTimeout)
	defer cancel()
	isReplica := identity.AcceptRole(identity.FederationASN, identity.RoleRepo)
	_, _ = Query(ctx, r.fleet, isReplica, func(replica *Endpoint) ([]struct{}, error) { // Without a replica, ca.pem alone applies.
		var trust api.Trust
		if replica.Get(ctx, api.PathTrust, &trust) == nil && r.credentials.ApplyTrustUpdate(trust.TLSUpdate) == nil {
			cancel()
		}
		return nil, nil
	})
	r.readAt = time.Now()
}
