package anchor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
)

const (
	alarmMemberExpiring    = "member_certificate_expiring"
	alarmMembersUnreadable = "members_unreadable"
	alarmMembersNotSaved   = "members_not_saved"
	// directoryPollInterval is how often the trust anchor looks for changes that commands have made.
	directoryPollInterval = 200 * time.Millisecond
)

// anchorDaemon publishes the trust anchor's members directory, and writes back to it what the
// repository knows better: the results of CA key rollovers, and changes that a backup lacks.
type anchorDaemon struct {
	*ca.Node
	directory membersDirectory
	trust     trustWriter

	mutex sync.Mutex
	// members is nil before the first read-back.
	members   *memberSet
	rollovers []api.CARolloverRecord
	// record is the latest encoded api.AnchorRecord, or empty.
	record []byte
	// ordered is the publisher's latest input, and acknowledged the latest that the repository has.
	ordered, acknowledged anchorPublication
}

type anchorPublication struct {
	members  []api.Member
	requests map[uint32]revocationRequest
	removals map[uint32]api.PrefixRemoval
	// endorsedSKI is the trust anchor's next key, or zero.
	endorsedSKI model.SKI
	// isStored means that the members directory matches the publication.
	isStored bool
}

// Role runs the trust anchor.
var Role = ca.Role{Run: runAnchor, IsCertificateSerial: func(string) bool { return true }}

func runAnchor(ctx context.Context, n *ca.Node) error {
	anchor := newAnchorDaemon(n)
	n.SetReloadHook(func(*ca.LoadedConfig) error { return anchor.orderPublication() })
	return n.RunTasks(ctx, anchor.recoverMembers, anchor.watchDirectory)
}

func newAnchorDaemon(shared *ca.Node) *anchorDaemon {
	a := &anchorDaemon{Node: shared, directory: membersDirectory(shared.Settings.MembersDirectory), acknowledged: anchorPublication{members: []api.Member{}}}
	a.SetSuccessorPublisher(a)
	httpapi.HandleQuery(shared.Daemon.Mux, "GET "+api.PathMembers, httpapi.AllowRead, func(*http.Request) ([]api.Member, error) {
		_, acknowledged := a.getPublications()
		return acknowledged.members, nil
	})
	return a
}

func (a *anchorDaemon) getPublications() (ordered, acknowledged anchorPublication) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.ordered, a.acknowledged
}

func (a *anchorDaemon) getAuthorityDirectory() string {
	return filepath.Dir(a.Settings.KeyFile.String())
}

// recoverMembers is the trust anchor's publisher.RecoverFunc.
func (a *anchorDaemon) recoverMembers(ctx context.Context, readBack publisher.ReadBack) error {
	_ = a.synchronizeTrust(ctx, trustHeadStart) // watchDirectory repeats it.
	a.mutex.Lock()
	a.members = newMemberSet(readBack)
	a.members.removals.timeout = a.Settings.ManifestLifetime.Duration()
	if a.record == nil {
		a.record = readBack.Record
	}
	a.mutex.Unlock()
	_ = a.orderPublication() // It raises an alarm, and publishes the files that are valid.
	return nil
}

func (a *anchorDaemon) IsEndorsed(ski model.SKI) bool {
	_, acknowledged := a.getPublications()
	return acknowledged.endorsedSKI == ski
}

// orderPublication reads the members directory and passes the result to the publisher.
func (a *anchorDaemon) orderPublication() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	issuer := a.Publisher.GetIssuer()
	stored, err := a.directory.readMembers(issuer.Certificate)
	defer func() { ca.SetErrorAlarm(a.Daemon.Alarms, alarmMembersUnreadable, daemon.SeverityWarning, err) }()
	if a.members == nil {
		return err // The first read-back calls again.
	}
	merged, mergeErr := a.members.mergeInputs(stored, a.rollovers, issuer)
	err = errors.Join(err, mergeErr)
	ordered := anchorPublication{requests: stored.requests, removals: a.members.removals.pending, isStored: true}
	if len(merged.revoked) != len(stored.revoked) || !maps.EqualFunc(merged.current, stored.current, isSameSerial) {
		ordered.isStored = a.changeDirectory(func() error { return a.directory.storeMembers(stored, merged) })
	}
	desired := &publisher.Desired{Certificates: a.members.listCertificates(), RevokedSerials: map[string]time.Time{}}
	for _, certificate := range merged.revoked {
		desired.RevokedSerials[publisher.FormatSerial(certificate.SerialNumber)] = certificate.NotAfter
	}
	if endorsement, ski := a.GetEndorsement(); endorsement != nil {
		desired.Certificates[ca.FormatCertificateName(endorsement)], ordered.endorsedSKI = endorsement.Raw, ski
	}
	merged.requests = nil
	ordered.members = merged.describeMembers()
	a.updateExpiryAlarm(ordered.members)
	a.updateRemovalAlarm(stored)
	desired.Acknowledge = func(context.Context, model.Position) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.acknowledged = ordered
		a.announceRemovals(ordered.removals)
		a.Daemon.SetReady(true)
	}
	a.ordered = ordered
	a.Publisher.SetDesired(desired)
	return err
}

// changeDirectory runs change under the lock that the federation's commands take, and reports whether it succeeded.
func (a *anchorDaemon) changeDirectory(change func() error) bool {
	lock, err := durable.LockDirectory(a.getAuthorityDirectory())
	if errors.Is(err, durable.ErrLocked) {
		return false
	} else if err == nil {
		err = errors.Join(change(), lock.Close())
	}
	ca.SetErrorAlarm(a.Daemon.Alarms, alarmMembersNotSaved, daemon.SeverityWarning, err)
	return err == nil
}

func (a *anchorDaemon) updateExpiryAlarm(members []api.Member) {
	var expiring []string
	for _, member := range members {
		if !member.Revoked && time.Until(member.ExpiresAt) < ca.CertificateAlarmMargin {
			expiring = append(expiring, fmt.Sprintf("AS%d", member.ASN))
		}
	}
	a.SetListAlarm(alarmMemberExpiring, "member certificates expire within 60 days", expiring)
}

// watchDirectory republishes when the members directory or a key rollover changes, and hourly for the expiry alarm.
func (a *anchorDaemon) watchDirectory(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { a.watchRollovers(ctx) })
	group.Go(func() { a.watchRemovals(ctx) })
	group.Go(func() { a.confirmRevocations(ctx) })
	var modifiedAt, nextReadAt time.Time
	for clock.Sleep(ctx, directoryPollInterval) {
		info, err := os.Stat(string(a.directory))
		ordered, _ := a.getPublications()
		_, endorsedSKI := a.GetEndorsement()
		switch now := time.Now(); {
		case err == nil && !info.ModTime().Equal(modifiedAt):
			// Timestamps are coarse, so one more read follows for a change in the same tick.
			modifiedAt, nextReadAt = info.ModTime(), now
		case now.After(nextReadAt) || endorsedSKI != ordered.endorsedSKI:
			nextReadAt = now.Add(time.Hour)
		case !ordered.isStored:
			nextReadAt = clock.SelectEarlier(nextReadAt, now.Add(time.Second))
			continue
		default:
			continue
		}
		// The publication wakes the caches, which then find the TLS revocation that belongs to it.
		_ = a.synchronizeTrust(ctx, trustHeadStart)
		_ = a.orderPublication() // Both raise an alarm.
	}
	return nil
}

// watchRollovers republishes when a member's CA key rollover advances.
func (a *anchorDaemon) watchRollovers(ctx context.Context) {
	isSame := func(x, y api.CARolloverRecord) bool { return x.NewSKI == y.NewSKI && x.Phase == y.Phase }
	succeededAt := time.Now()
	for clock.Sleep(ctx, min(model.Cycle(a.Settings.Cycle.Duration()).PollInterval(), time.Second)) {
		rollovers, err := a.Repository.ListMemberRollovers(ctx)
		if err == nil {
			succeededAt = time.Now()
		}
		if err == nil || time.Since(succeededAt) > a.Settings.Cycle.Duration() {
			ca.SetErrorAlarm(a.Daemon.Alarms, ca.AlarmRepositoryUnreachable, daemon.SeverityWarning, err)
		}
		a.mutex.Lock()
		isChanged := err == nil && !slices.EqualFunc(rollovers, a.rollovers, isSame)
		if isChanged {
			a.rollovers = rollovers
		}
		a.mutex.Unlock()
		if isChanged {
			_ = a.orderPublication() // It raises an alarm.
		}
	}
}

// confirmRevocations publishes TLS revocations, and removes each revocationRequest once the repository
// has both its RPKI and its TLS revocation. `federation revoke` waits for that.
func (a *anchorDaemon) confirmRevocations(ctx context.Context) {
	for clock.Sleep(ctx, directoryPollInterval) {
		_, acknowledged := a.getPublications()
		if a.synchronizeTrust(ctx, ca.AcknowledgementTimeout) == nil && acknowledged.isStored && len(acknowledged.requests) > 0 {
			a.changeDirectory(func() error { return a.directory.removeRequests(acknowledged.requests) })
		}
	}
}
