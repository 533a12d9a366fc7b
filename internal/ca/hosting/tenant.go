package hosting

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// maxStartTime is how long a CA that does not become ready keeps others from starting.
	maxStartTime      = 5 * time.Second
	startPollInterval = 10 * time.Millisecond
)

var errRevoked = errors.New("the federation has revoked the member's TLS authority")

// tenant is one version of a member's files, and the goroutine that runs its CA. It is safe for concurrent use.
type tenant struct {
	host       *host
	asn        uint32
	version    uint64
	isReleased bool
	cancel     context.CancelFunc
	// loaded closes after the first attempt to issue the credentials, and stopped when the goroutine has ended.
	loaded, stopped chan struct{}
	// requested starts the CA ahead of the others.
	requested chan struct{}
	// issueMutex serializes refreshCredentials.
	issueMutex sync.Mutex
	// intactVersions describes the files that verifyFiles last found intact. It requires host.storeMutex.
	intactVersions string

	mutex sync.Mutex
	// credentials and tlsConfig are nil until the authority directory has been read. Afterwards only their content changes.
	credentials *identity.Credentials
	tlsConfig   *tls.Config
	// modifiedAt is the latest change of the files as of the last scan, and renewAt the time to issue credentials again.
	modifiedAt, renewAt time.Time
	service             service
	// fileErr is the last result of verifyFiles.
	fileErr error
	// changed closes when service is replaced.
	changed chan struct{}
}

// service answers a member's requests until ctx ends. The zero service has ended.
type service struct {
	ctx     context.Context
	handler http.Handler
	// node is nil if the CA does not run. failure is then the cause, unless the process is the standby.
	node    *ca.Node
	failure error
	// leaseContext ends with node.Lease, which outlives ctx when the CA changes between active and standby.
	leaseContext context.Context
}

func (s service) isCurrent() bool { return s.ctx != nil && s.ctx.Err() == nil }

// replaceTenant stops the CA of member asn, calls change, and starts it from the directory. It requires storeMutex.
func (h *host) replaceTenant(asn uint32, change func() error) error {
	if previous := h.getTenant(asn); previous != nil {
		previous.cancel()
		<-previous.stopped
	}
	err := change()
	t := &tenant{
		host: h, asn: asn, loaded: make(chan struct{}), stopped: make(chan struct{}), requested: make(chan struct{}, 1),
		changed: make(chan struct{}),
	}
	t.version, t.isReleased = readVersion(t.getDirectory())
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(h.lifetime)
	h.mutex.Lock()
	h.tenants[asn] = t
	h.mutex.Unlock()
	h.running.Go(func() { t.run(ctx) })
	return err
}

func (t *tenant) getDirectory() string { return t.host.Settings.GetAuthorityDirectory(t.asn) }

func (t *tenant) run(ctx context.Context) {
	defer close(t.stopped)
	markLoaded := sync.OnceFunc(func() { close(t.loaded) })
	defer markLoaded()
	for !t.isReleased && ctx.Err() == nil {
		current := t.host.term.Load()
		ctx, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(current.ctx, cancel)
		err := t.refreshCredentials()
		markLoaded()
		if err == nil {
			err = t.runTerm(ctx, current)
		}
		if ctx.Err() == nil {
			if !errors.Is(err, errRevoked) {
				t.host.Daemon.Logger.Error("hosted CA failed", "member", t.asn, "error", err)
				time.AfterFunc(t.host.getScanInterval(), cancel)
			}
			t.serveStopped(ctx, err)
		}
		stop()
		cancel()
	}
}

// runTerm returns when ctx has ended, or with the reason why the CA does not run.
func (t *tenant) runTerm(ctx context.Context, current *term) error {
	credentials, _ := t.getCredentials()
	if credentials.IsAuthorityRevoked() {
		return errRevoked
	}
	if current.isStandby {
		var holding sync.WaitGroup
		holding.Go(func() { t.holdLogs(ctx) })
		t.serveStopped(ctx, nil)
		holding.Wait()
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	releaseSlot := t.waitForTurn(ctx, current)
	defer releaseSlot()
	if ctx.Err() != nil {
		return nil
	}
	leaseContext := ctx
	err := t.host.RunMember(ctx, t.host.role, credentials, func(ctx context.Context, node *ca.Node) {
		t.setService(service{ctx: ctx, handler: node.Daemon.Mux, node: node, leaseContext: leaseContext})
		for deadline := time.Now().Add(maxStartTime); !node.Daemon.IsReady() && time.Now().Before(deadline); {
			if !clock.Sleep(ctx, startPollInterval) {
				return
			}
		}
		releaseSlot()
		for ctx.Err() == nil {
			changed := credentials.WatchTrust()
			if credentials.IsAuthorityRevoked() { // Its requests would fail for ever.
				cancel(errRevoked)
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
	if cause := context.Cause(ctx); errors.Is(cause, errRevoked) {
		return cause
	}
	return err
}

// waitForTurn returns once the CA may start, or ctx has ended.
func (t *tenant) waitForTurn(ctx context.Context, current *term) (releaseSlot func()) {
	var slots chan struct{}
	for granted := current.granted; ; granted, slots = nil, t.host.startSlots {
		select {
		case <-granted:
			continue
		case slots <- struct{}{}:
			return sync.OnceFunc(func() { <-slots })
		case <-t.requested:
		case <-ctx.Done():
		}
		return func() {}
	}
}

func (t *tenant) setService(next service) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.service = next
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *tenant) watchService() (service, <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.service, t.changed
}

// waitForService returns the current service, or false if ctx ends first or the tenant is replaced.
func (t *tenant) waitForService(ctx context.Context, startsCA bool) (service, bool) {
	for {
		current, changed := t.watchService()
		if current.isCurrent() {
			return current, true
		}
		if startsCA {
			notify.Send(t.requested)
		}
		select {
		case <-changed:
		case <-t.stopped:
			return service{}, false
		case <-ctx.Done():
			return service{}, false
		}
	}
}

func (t *tenant) getCredentials() (*identity.Credentials, *tls.Config) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.credentials, t.tlsConfig
}

// refreshCredentials issues the CA's TLS credentials, which exist only in memory. It repeats that after a change of the files,
// after their revocation, and in the middle of their lifetime.
func (t *tenant) refreshCredentials() error {
	t.issueMutex.Lock()
	defer t.issueMutex.Unlock()
	modifiedAt := findLastModification(t.getDirectory())
	t.mutex.Lock()
	credentials, isCurrent := t.credentials, modifiedAt.Equal(t.modifiedAt) && time.Now().Before(t.renewAt)
	t.mutex.Unlock()
	isRevoked := credentials != nil && credentials.CheckOwnRevocation() != nil && !credentials.IsAuthorityRevoked()
	if isCurrent && !isRevoked {
		return nil
	}
	leaf, err := t.issueLeaf(isRevoked)
	if err == nil && credentials == nil {
		credentials, err = t.host.Daemon.Credentials.NewDependent(leaf)
	} else if err == nil {
		err = credentials.ReplaceDependentLeaf(leaf)
	}
	if err != nil {
		return fmt.Errorf("issue TLS credentials: %w", err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.credentials == nil {
		t.credentials, t.tlsConfig = credentials, credentials.NewServerConfig(false)
	}
	t.modifiedAt, t.renewAt = modifiedAt, time.Now().Add(max(time.Until(credentials.Expiry())/2, time.Second))
	return nil
}

func (t *tenant) issueLeaf(isRevoked bool) (identity.Leaf, error) {
	authority, err := identity.LoadAuthority(t.getDirectory())
	if err == nil && authority.ASN() != t.asn {
		err = fmt.Errorf("%s has the TLS authority of AS%d", t.getDirectory(), authority.ASN())
	}
	if trust := t.host.trust.Load(); err == nil && isRevoked && trust != nil {
		err = authority.ImportRevocations(trust.TLSUpdate)
	}
	if err != nil {
		return identity.Leaf{}, err
	}
	return authority.IssueLeaf(identity.RoleCA, t.host.Daemon.Credentials.Identity().Name)
}

func (t *tenant) describe() api.HostedMember {
	t.mutex.Lock()
	member := api.HostedMember{ASN: t.asn, Version: t.version, ModifiedAt: t.modifiedAt, State: api.HostedStopped}
	current := t.service
	if t.fileErr != nil {
		member.FileError = t.fileErr.Error()
	}
	t.mutex.Unlock()
	switch {
	case t.isReleased:
		member.State = api.HostedReleased
	case errors.Is(current.failure, errRevoked):
		member.State = api.HostedRevoked
	case current.failure != nil:
		member.State, member.Error = api.HostedFailed, current.failure.Error()
	case current.node != nil && current.leaseContext.Err() == nil:
		status := current.node.Lease.GetStatus()
		member.State, member.Error = status.State, describeLeaseError(status)
		member.Ready = current.isCurrent() && current.node.Daemon.IsReady()
		for _, alarm := range current.node.Daemon.Alarms.List() {
			member.Alarms = append(member.Alarms, alarm.Code)
		}
	}
	return member
}

// describeLeaseError is empty for a standby only if the member's own CA holds the lease, which permits the deletion of the keys.
func describeLeaseError(status api.LeaseStatus) string {
	if status.State == api.LeaseStandby && (status.Holder == "" || strings.HasPrefix(status.Holder, api.HostedHolderPrefix)) {
		return cmp.Or(status.Error, "no CA of the member is known to hold the lease")
	}
	return status.Error
}
