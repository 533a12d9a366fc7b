package anchor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// alarmMemberExpiring (warning) means that a member's certificate expires within 60 days, because its renewal has failed. Action: Have
	// its CA started, or run `federation renew`.
	alarmMemberExpiring = "member_certificate_expiring"
	// alarmMembersUnreadable (warning) means that a file in `members_directory` is invalid. Other members are unaffected. Action: Repair or
	// remove it.
	alarmMembersUnreadable = "members_unreadable"
	// alarmCertificateMissing (warning) means that a member's certificate has expired, or a recovery has lost its replacement. Action:
	// Certify the member again.
	alarmCertificateMissing = "member_certificate_missing"
	// alarmMembersNotSaved (warning) means that `members_directory` cannot be written, so commands without a repository see an outdated
	// state. Action: Free space, or repair the disk.
	alarmMembersNotSaved = "members_not_saved"
	// directoryPollInterval is how often the trust anchor looks for requests that commands have queued.
	directoryPollInterval = 200 * time.Millisecond
	// retryInterval is how often it repeats a failed commit, or the attempt to start the log.
	retryInterval = 2 * time.Second
)

// anchorDaemon follows the federation's log and commits its directory's outbox. With the lease, it also publishes the state.
type anchorDaemon struct {
	*ca.Node
	directory membersDirectory
	keys      *anchorKeys
	log       *federationLog
	trust     trustWriter
	// stateWriter writes the members directory.
	stateWriter durable.TimeoutWriter

	// provisionalMutex serializes the changes of provisional.
	provisionalMutex sync.Mutex

	// reconcileMutex serializes reconcileState, which calls the repository, and guards members and rolloverRecords.
	reconcileMutex sync.Mutex
	// members is nil at a standby, and before the first read-back.
	members         *certificateSet
	rolloverRecords []api.CARolloverRecord

	mutex sync.Mutex
	// provisional is the active trust anchor's state until the log has it, which needs every replica to be upgraded. It may be nil.
	provisional *federation.State
	// encodedRecord is the publisher's latest record.
	encodedRecord []byte
	// ordered is the publisher's latest input, and acknowledged the latest that the repository has.
	ordered, acknowledged anchorPublication
}

type anchorPublication struct {
	members  []api.Member
	removals map[uint32]pendingRemoval
	// endorsedSKI is the trust anchor's next key, or zero.
	endorsedSKI model.SKI
}

// Role runs the trust anchor.
var Role = ca.Role{Run: runAnchor, RunStandby: runStandby, IsCertificateSerial: func(string) bool { return true }}

func runAnchor(ctx context.Context, n *ca.Node) error {
	a, err := newAnchorDaemon(n)
	if err != nil {
		return err
	}
	httpapi.HandleJSON(a.Daemon.Mux, "POST "+api.PathKeyRevoke, httpapi.AllowFederation(identity.RoleOperator), a.handleKeyRevocation)
	httpapi.HandleJSON(a.Daemon.Mux, "POST "+api.PathOrders, httpapi.AllowFederation(identity.RoleOperator), a.handleOrder)
	httpapi.HandleQuery(a.Daemon.Mux, "GET "+api.PathMembers, httpapi.AllowRead, func(*http.Request) ([]api.Member, error) {
		_, acknowledged := a.getPublications()
		return append([]api.Member{}, acknowledged.members...), nil
	})
	a.SetSuccessorPublisher(a)
	a.SetReloadHook(func(*ca.LoadedConfig) error {
		_, invalid := a.directory.readOutbox(a.keys.stored.Certificate)
		return invalid.joinErrors("")
	})
	tlsService := a.OpenTLSService(a)
	tlsService.RenewMembership = a.renewMembership
	return a.RunTasks(ctx, a.recoverMembers, a.followState, a.watchRollovers, a.watchRemovals, newOriginRetainer(a).mirrorRepository,
		tlsService.Run)
}

func runStandby(ctx context.Context, n *ca.Node) error {
	a, err := newAnchorDaemon(n)
	if err != nil {
		return err
	}
	return a.followState(ctx)
}

func newAnchorDaemon(n *ca.Node) (a *anchorDaemon, err error) {
	a = &anchorDaemon{
		Node: n, directory: membersDirectory(n.Settings.MembersDirectory), keys: newAnchorKeys(n.Settings.KeyFile.String(), n.GetIssuer()),
	}
	a.log, err = a.openLog()
	return a, err
}

func (a *anchorDaemon) getPublications() (ordered, acknowledged anchorPublication) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.ordered, a.acknowledged
}

func (a *anchorDaemon) getAuthorityDirectory() string {
	return filepath.Dir(a.Settings.KeyFile.String())
}

func (a *anchorDaemon) IsEndorsed(ski model.SKI) bool {
	_, acknowledged := a.getPublications()
	return acknowledged.endorsedSKI == ski
}

// recoverMembers is the trust anchor's publisher.RecoverFunc. A start, a takeover, a restore and a new epoch all take this path.
func (a *anchorDaemon) recoverMembers(ctx context.Context, readBack publisher.ReadBack) error {
	if _, err := a.log.Synchronize(ctx); err != nil && !a.precedesLog(err) {
		return fmt.Errorf("read the federation's log: %w", err)
	}
	if _, err := a.readRollovers(ctx); err != nil {
		return err
	}
	var trust api.Trust
	needsSeed := a.log.GetView().Revision == 0
	if needsSeed {
		var err error
		if trust, err = a.Repository.ReadTrust(ctx); err != nil {
			return fmt.Errorf("read the TLS revocations: %w", err)
		}
	}
	a.reconcileMutex.Lock()
	removals := removalGate{timeout: a.Settings.ManifestLifetime.Duration()}
	if a.members != nil {
		removals.pending = a.members.removals.pending
	} else {
		record := a.adoptRecord(readBack.Record)
		removals.pending = record.listRemovals()
		if needsSeed {
			a.prepareSeed(readBack, record, trust.TLSUpdate)
		}
	}
	a.members = newCertificateSet(readBack, removals)
	a.reconcileMutex.Unlock()
	return a.reconcileState(ctx)
}

// reconcileState commits what the log lacks, and makes the repository and the members directory follow the result.
func (a *anchorDaemon) reconcileState(ctx context.Context) error {
	a.reconcileMutex.Lock()
	defer a.reconcileMutex.Unlock()
	queued, invalid := a.directory.readOutbox(a.keys.stored.Certificate)
	ca.SetErrorAlarm(a.Daemon.Alarms, alarmMembersUnreadable, daemon.SeverityWarning, invalid.joinErrors(""))
	// The ledger's view has the clock offset, without which a decision would be dated by this host's clock.
	if view := a.log.GetView(); a.members == nil && (!view.IsRead || view.Revision == 0 || !a.Ledger.GetView().IsRead) {
		return nil // The first read-back, or the first read of the log or the ledger, calls again.
	}
	err := a.commitInputs(ctx, queued)
	if ctx.Err() == nil {
		ca.SetErrorAlarm(a.Daemon.Alarms, ca.AlarmLedgerNotWritten, daemon.SeverityCritical, err)
	}
	// The publication wakes the caches, which then find the TLS revocation that belongs to it.
	_ = a.synchronizeTrust(ctx, trustHeadStart) // followState repeats it.
	if a.members != nil && err == nil {
		err = a.publishState(ctx)
	}
	if err != nil {
		return err
	}
	if a.log.GetView().Revision == 0 {
		queued = nil // Only this process has decided them.
	}
	state := a.getState()
	for _, request := range queued {
		if !request.IsImported && !state.Members[request.ASN].HasRequest(request.ID) {
			a.Daemon.Logger.Warn("a queued request has had no effect", "asn", request.ASN, "requested_at", request.RequestedAt)
		}
	}
	err = a.stateWriter.RunWrite(string(a.directory), func() error {
		return errors.Join(a.directory.storeReplicas(a.Settings.Repository), a.directory.storeState(state, queued))
	})
	ca.SetErrorAlarm(a.Daemon.Alarms, alarmMembersNotSaved, daemon.SeverityWarning, err)
	return nil
}

// commitInputs commits the seed, the queued requests, and what only the ledger or this host's TLS root has recorded.
func (a *anchorDaemon) commitInputs(ctx context.Context, queued []queuedRequest) error {
	ctx, cancel := context.WithTimeout(ctx, ca.AcknowledgementTimeout)
	defer cancel()
	if err := a.commitSeed(ctx); err != nil {
		return err
	}
	var nodes []identity.CertificateRecord
	if root, err := identity.LoadAuthority(a.getAuthorityDirectory()); err == nil { // tls_revocation_pending reports an invalid file.
		nodes = root.ListLeafRecords()
	}
	successions, _ := a.directory.loadSuccessions() // synchronizeTrust reports an invalid file.
	_, err := a.commitEvents(ctx, func(state federation.State) []authority.Event {
		return slices.Concat(state.ListLedgerEvents(a.Ledger.GetView().State), state.ListNodeEvents(nodes, a.getClock().Now),
			state.ListSuccessionEvents(successions...), a.signKeyRevocations(state))
	})
	if err != nil {
		return err
	}
	return submitRequests(ctx, a.commitEvents, queued, a.getClock, func(refusal error) {
		a.Daemon.Logger.Warn("queued request discarded", "error", refusal)
	})
}

// publishState commits the steps of the members' key rollovers, and passes the certificates to the publisher. It requires reconcileMutex.
func (a *anchorDaemon) publishState(ctx context.Context) error {
	var withheldASNs []uint32
	var issueErr error
	applyState := func(state federation.State) {
		withheldASNs, issueErr = a.members.applyState(state, a.Ledger.GetView().State, a.GetIssuer(), a.getClock().Now)
	}
	rollovers, verifyErr := a.verifyRollovers()
	state, err := a.commitEvents(ctx, func(state federation.State) (events []authority.Event) {
		applyState(state)
		for _, rollover := range rollovers {
			// A key that the member has not prepared for a prefix removal must not take over.
			if !a.members.removals.isPending(rollover.asn) {
				events = append(events, rollover.listEvents(state, a.getClock().Now)...)
			}
		}
		return events
	})
	if err != nil {
		state = a.getState() // A revocation must not wait for a rollover.
	}
	applyState(state)
	if failure := errors.Join(verifyErr, issueErr); failure != nil {
		a.Daemon.Logger.Warn("a member certificate cannot be issued", "error", failure)
	}
	a.setDesired(state)
	a.updateRemovalAlarm()
	a.SetListAlarm(alarmCertificateMissing, "the certificates of these members have expired, or a recovery has lost their replacement; "+
		"certify them again", formatASNs(slices.Compact(withheldASNs)))
	a.SetListAlarm(alarmMemberExpiring, "the certificates of these members expire soon, and their CAs have not renewed them",
		formatASNs(slices.DeleteFunc(state.ListASNs(), func(asn uint32) bool {
			validity := state.Members[asn].Enrolment.Validity
			return !state.Members[asn].IsCertified() || time.Until(validity.NotAfter) >= ca.ComputeAlarmMargin(validity.NotBefore, validity.NotAfter)
		})))
	return err
}

func formatASNs(asns []uint32) (names []string) {
	for _, asn := range asns {
		names = append(names, fmt.Sprintf("AS%d", asn))
	}
	return names
}

// setDesired requires reconcileMutex.
func (a *anchorDaemon) setDesired(state federation.State) {
	ordered := anchorPublication{members: state.DescribeMembers(), removals: a.members.removals.pending}
	desired := a.members.buildDesired(state)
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
	if previous := a.Publisher.GetDesired(); previous != nil && reflect.DeepEqual(ordered, a.ordered) &&
		maps.EqualFunc(previous.Certificates, desired.Certificates, bytes.Equal) {
		a.Publisher.ReviewRetention() // A new Desired would interrupt the signing of retained ROAs.
		return
	}
	a.ordered = ordered
	a.Publisher.SetDesired(desired)
}

// inputVersion identifies the inputs of reconcileState.
type inputVersion struct {
	revision, epoch, ledgerPosition uint64
	isLogRead, isLedgerRead         bool
	endorsedSKI                     model.SKI
	directoryTime, authorityTime    time.Time
}

func (a *anchorDaemon) readInputVersion() inputVersion {
	readModificationTime := func(path string) time.Time {
		if info, err := os.Stat(path); err == nil {
			return info.ModTime()
		}
		return time.Time{}
	}
	view, ledgerView := a.log.GetView(), a.Ledger.GetView()
	_, endorsedSKI := a.GetEndorsement()
	return inputVersion{
		revision: view.Revision, epoch: view.Epoch, ledgerPosition: ledgerView.GetPosition(), endorsedSKI: endorsedSKI,
		isLogRead: view.IsRead, isLedgerRead: ledgerView.IsRead,
		directoryTime: readModificationTime(string(a.directory)),
		authorityTime: readModificationTime(filepath.Join(a.getAuthorityDirectory(), identity.AuthorityFileName)),
	}
}

// followState calls reconcileState when one of its inputs changes, and at least once per cycle, until ctx ends.
func (a *anchorDaemon) followState(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { _ = a.log.Run(ctx) }) // It ends only with ctx.
	group.Go(func() {
		for clock.Sleep(ctx, directoryPollInterval) {
			_ = a.synchronizeTrust(ctx, ca.AcknowledgementTimeout) // It raises an alarm.
		}
	})
	var reconciled inputVersion
	var dueAt time.Time
	for ctx.Err() == nil {
		view, changed := a.log.WatchView()
		if version := a.readInputVersion(); version != reconciled || time.Now().After(dueAt) {
			dueAt = time.Now().Add(a.Settings.Cycle.Duration())
			if a.reconcileState(ctx) != nil || view.Revision == 0 { // It raises an alarm.
				dueAt = clock.SelectEarlier(dueAt, time.Now().Add(retryInterval))
			}
			if version.directoryTime != reconciled.directoryTime { // Timestamps are coarse, so a change in the same tick needs another read.
				dueAt = time.Now()
			}
			reconciled = version
		}
		select {
		case <-changed:
		case <-time.After(directoryPollInterval):
		case <-ctx.Done():
		}
	}
	return nil
}
