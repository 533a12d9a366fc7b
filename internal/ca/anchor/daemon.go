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
	"pathseal.example/pathseal/internal/ca/follower"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

const (
	alarmMemberExpiring     = "member_certificate_expiring"
	alarmMembersUnreadable  = "members_unreadable"
	alarmCertificateMissing = "member_certificate_missing"
	alarmCertificateIgnored = "member_certificate_ignored"
	alarmMembersNotSaved    = "members_not_saved"
	// directoryPollInterval is how often the trust anchor looks for changes that commands have made.
	directoryPollInterval = 200 * time.Millisecond
)

// anchorDaemon records in the ledger what commands have written to the members directory, publishes
// the members that the ledger certifies, and writes the result back to the directory.
type anchorDaemon struct {
	*ca.Node
	directory membersDirectory
	trust     trustWriter
	// historyWriter writes keyHistoryFileName.
	historyWriter durable.TimeoutWriter

	// reconcileMutex serializes reconcilePublication, which calls the repository, and guards members and rollovers.
	reconcileMutex sync.Mutex
	// members is nil before the first read-back.
	members   *memberSet
	rollovers []api.CARolloverRecord

	mutex sync.Mutex
	// record is nil before the first read-back. encodedRecord is the publisher's latest record.
	record        *anchorRecord
	encodedRecord []byte
	// ordered is the publisher's latest input, and acknowledged the latest that the repository has.
	ordered, acknowledged anchorPublication
}

type anchorPublication struct {
	members  []api.Member
	requests map[uint32]revocationRequest
	removals map[uint32]pendingRemoval
	// endorsedSKI is the trust anchor's next key, or zero.
	endorsedSKI model.SKI
	// isStored means that the members directory matches the publication.
	isStored bool
}

// Role runs the trust anchor.
var Role = ca.Role{Run: runAnchor, RunStandby: runStandby, IsCertificateSerial: func(string) bool { return true }}

func runAnchor(ctx context.Context, n *ca.Node) error {
	anchor := newAnchorDaemon(n)
	n.SetReloadHook(func(*ca.LoadedConfig) error { return anchor.reconcilePublication(ctx) })
	origins, err := newOriginKeeper(n, anchor.exchangeReturns)
	if err != nil {
		return err
	}
	return n.RunTasks(ctx, anchor.recoverMembers, anchor.watchDirectory, origins.mirrorRepository)
}

func newAnchorDaemon(shared *ca.Node) *anchorDaemon {
	a := &anchorDaemon{Node: shared, directory: membersDirectory(shared.Settings.MembersDirectory)}
	a.acknowledged.members = []api.Member{}
	httpapi.HandleJSON(a.Daemon.Mux, "POST "+api.PathKeyRevoke, httpapi.AllowFederation(identity.RoleOperator), a.handleKeyRevocation)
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
	a.adoptRecord(readBack.Record)
	// readBack omits a successor's revoked certificate, and a publication that does not reissue it ends that key.
	rollovers, err := a.Repository.ListMemberRollovers(ctx)
	if err != nil && httpapi.GetStatus(err) != http.StatusNotFound {
		return err
	}
	a.reconcileMutex.Lock()
	a.rollovers = rollovers
	a.members = newMemberSet(readBack, a.Settings.ManifestLifetime.Duration())
	a.members.removals.inherited = a.getRecord()
	a.reconcileMutex.Unlock()
	// After any other error the valid files are published, and an alarm names the others.
	if err := a.reconcilePublication(ctx); errors.Is(err, errNotRecorded) {
		return err
	}
	return nil
}

func (a *anchorDaemon) IsEndorsed(ski model.SKI) bool {
	_, acknowledged := a.getPublications()
	return acknowledged.endorsedSKI == ski
}

// reconcilePublication reconciles the members directory with the ledger, and passes the result to the publisher.
func (a *anchorDaemon) reconcilePublication(ctx context.Context) error {
	a.reconcileMutex.Lock()
	defer a.reconcileMutex.Unlock()
	in, inputErr := a.readInputs()
	if a.members == nil { // The first read-back calls again.
		ca.SetErrorAlarm(a.Daemon.Alarms, alarmMembersUnreadable, daemon.SeverityWarning, inputErr)
		return inputErr
	}
	next, err := a.members.reconcileLedger(in, func(entries []ledger.Entry) (follower.View, error) { return a.appendEntries(ctx, entries) })
	if errors.Is(err, errNotRecorded) {
		ca.SetErrorAlarm(a.Daemon.Alarms, ca.AlarmLedgerNotWritten, daemon.SeverityCritical, err)
		a.mutex.Lock()
		a.ordered.isStored = false // watchDirectory repeats the call.
		a.mutex.Unlock()
		return err
	}
	err = errors.Join(inputErr, err)
	a.Daemon.Alarms.Clear(ca.AlarmLedgerNotWritten)
	ca.SetErrorAlarm(a.Daemon.Alarms, alarmMembersUnreadable, daemon.SeverityWarning, err)

	published := memberCertificates{current: a.members.current, revoked: next.revoked}
	ordered := anchorPublication{
		members: published.describeMembers(listEndedCAKeys(in.ledger.State)), requests: in.stored.requests, removals: a.members.removals.pending,
	}
	isChanged := len(next.revoked) != len(in.stored.revoked) || !maps.EqualFunc(next.current, in.stored.current, isSameSerial)
	ordered.isStored = !isChanged || a.changeDirectory(func() error { return a.directory.storeMembers(in.stored, next) })
	a.updateExpiryAlarm(ordered.members)
	a.updateRemovalAlarm()
	a.updateCertificateAlarms(next)
	a.setDesired(ordered, next.revoked)
	return err
}

// readInputs returns every valid input even if others fail. It requires reconcileMutex.
func (a *anchorDaemon) readInputs() (in memberInputs, err error) {
	issuer := a.GetIssuer()
	in = memberInputs{ledger: a.Ledger.GetView(), now: time.Now()}
	in.issueCertificate = func(subject *rpki.Certificate, template rpki.CATemplate) (*rpki.Certificate, error) {
		return issuer.IssueCACertificate(subject.GetCAKey(), template)
	}
	in.stored, err = a.directory.readMembers(issuer.Certificate)
	for _, record := range a.rollovers {
		succession, verifyErr := rpki.Succession(record.Succession).Verify()
		err = errors.Join(err, verifyErr)
		if verifyErr == nil && record.Phase != api.CAPhasePrepare {
			in.rollovers = append(in.rollovers,
				keyRollover{record.ASN, succession.Previous.SKI, succession.Next, record.Phase == api.CAPhaseRevoke})
		}
	}
	return in, err
}

// appendEntries returns the ledger after entries. It ignores a refusal, which means that the view was outdated.
func (a *anchorDaemon) appendEntries(ctx context.Context, entries []ledger.Entry) (follower.View, error) {
	ctx, cancel := context.WithTimeout(ctx, ca.RecordTimeout)
	defer cancel()
	_, err := a.Ledger.Append(ctx, entries...)
	if err == nil {
		err = a.Ledger.Synchronize(ctx)
	}
	return a.Ledger.GetView(), err
}

// setDesired requires reconcileMutex.
func (a *anchorDaemon) setDesired(ordered anchorPublication, revoked []*rpki.Certificate) {
	desired := &publisher.Desired{Certificates: a.members.listCertificates(), RevokedSerials: map[string]time.Time{}}
	for _, certificate := range revoked {
		desired.RevokedSerials[publisher.FormatSerial(certificate.SerialNumber)] = certificate.NotAfter
	}
	if endorsement, ski := a.GetEndorsement(); endorsement != nil {
		desired.Certificates[ca.FormatCertificateName(endorsement)] = endorsement.Raw
		ordered.endorsedSKI = ski
	}
	desired.Acknowledge = func(context.Context, model.Position) {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.acknowledged = ordered
		a.announceRemovals(ordered.removals)
		a.Daemon.SetReady(true)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.ordered = ordered
	a.Publisher.SetDesired(desired)
}

func (a *anchorDaemon) updateCertificateAlarms(next memberCertificates) {
	var names, paths []string
	for _, member := range a.Ledger.GetView().ListMembers() {
		if member.IsCertified() && a.members.current[member.ASN] == nil {
			names = append(names, fmt.Sprintf("AS%d", member.ASN))
		}
	}
	a.SetListAlarm(alarmCertificateMissing, "another host has certified members and not published them; certify them again here", names)
	for _, asn := range a.members.listIgnored(next) {
		paths = append(paths, a.directory.formatMemberPath(asn, ca.MemberExtension))
	}
	a.SetListAlarm(alarmCertificateIgnored, "certificates have wrong dates, or were issued before the member's latest enrolment "+
		"or revocation, and are not published; remove the files, or certify the members again", paths)
}

// changeDirectory runs change under the lock that the federation's commands take, and reports whether it succeeded.
// After durable.WriteTimeout it leaves change running, with the lock.
func (a *anchorDaemon) changeDirectory(change func() error) bool {
	lock, err := durable.LockDirectory(a.getAuthorityDirectory())
	if errors.Is(err, durable.ErrLocked) {
		return false
	} else if err == nil {
		err = new(durable.TimeoutWriter).RunWrite(string(a.directory), func() error { return errors.Join(change(), lock.Close()) })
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

// watchDirectory republishes when the members directory, the ledger or a key rollover changes, and hourly for the expiry alarm.
func (a *anchorDaemon) watchDirectory(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { a.watchRollovers(ctx) })
	group.Go(func() { a.watchRemovals(ctx) })
	group.Go(func() { a.confirmRevocations(ctx) })
	group.Go(func() { a.watchKeyHistory(ctx) })
	var modifiedAt, nextReadAt time.Time
	var ledgerPosition uint64
	for clock.Sleep(ctx, directoryPollInterval) {
		info, err := os.Stat(string(a.directory))
		ordered, _ := a.getPublications()
		_, endorsedSKI := a.GetEndorsement()
		switch now := time.Now(); {
		case err == nil && !info.ModTime().Equal(modifiedAt):
			// Timestamps are coarse, so one more read follows for a change in the same tick.
			modifiedAt = info.ModTime()
			nextReadAt = now
		case now.After(nextReadAt) || endorsedSKI != ordered.endorsedSKI || a.Ledger.GetView().GetPosition() != ledgerPosition:
			ledgerPosition = a.Ledger.GetView().GetPosition()
			nextReadAt = now.Add(time.Hour)
		case !ordered.isStored:
			nextReadAt = clock.SelectEarlier(nextReadAt, now.Add(time.Second))
			continue
		default:
			continue
		}
		// The publication wakes the caches, which then find the TLS revocation that belongs to it.
		_ = a.synchronizeTrust(ctx, trustHeadStart)
		_ = a.reconcilePublication(ctx) // Both raise an alarm.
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
		a.reconcileMutex.Lock()
		isChanged := err == nil && !slices.EqualFunc(rollovers, a.rollovers, isSame)
		if isChanged {
			a.rollovers = rollovers
		}
		a.reconcileMutex.Unlock()
		if isChanged {
			_ = a.reconcilePublication(ctx) // It raises an alarm.
		}
	}
}

// confirmRevocations publishes TLS revocations, and removes each revocationRequest once the repository
// has both its RPKI and its TLS revocation. `federation revoke` waits for that.
func (a *anchorDaemon) confirmRevocations(ctx context.Context) {
	for clock.Sleep(ctx, directoryPollInterval) {
		_, acknowledged := a.getPublications()
		err := a.synchronizeTrust(ctx, ca.AcknowledgementTimeout)
		if err != nil && !errors.Is(err, errSuccessionRefused) || !acknowledged.isStored {
			continue
		}
		if requests := a.trust.selectPublished(acknowledged.requests); len(requests) > 0 {
			a.changeDirectory(func() error { return a.directory.removeRequests(requests) })
		}
	}
}
