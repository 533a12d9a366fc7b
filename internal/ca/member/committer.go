package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// maxCommitEntryCount bounds the ledger entries of one commit. It leaves capacity for the certificates of 1,024 routers.
const maxCommitEntryCount = authority.MaxEventCount / 4

// decisions is what the repository must hold besides the objects. It is immutable.
type decisions struct {
	// entries are those that the ledger lacks, in order.
	entries []ledger.Entry
	// certificates are those of the unrevoked keys, and revokedSKIs names the others.
	certificates []memberlog.Certificate
	revokedSKIs  []model.SKI
	record       *publisher.Record
	routers      []api.EnrolledRouter
}

// committer makes each write of the CA one commit, and so one Raft entry. A publication takes the latest decisions with it;
// without one, they are committed when they are due. It is safe for concurrent use.
type committer struct {
	*hostLog
	rescheduled chan struct{}
	// hasEmergency means that an emergency is unfinished, which an order can be until its deadline.
	hasEmergency atomic.Bool

	mutex  sync.Mutex
	latest *decisions
	// dueAt is zero while no commit is outstanding.
	dueAt time.Time
	// stored has the record and the routers that the repository is known to hold, and the entries that it has accepted although
	// the machines still list them. It ignores some for reasons that a member's copy of the ledger lacks.
	stored decisions
	// ledgerRevision is a revision of the log whose entries the copy of the ledger has. The log's commit lock guards it.
	ledgerRevision uint64
	// lastResult belongs to this process's last commit.
	lastResult atomic.Pointer[logclient.Result[memberlog.State]]
}

func newCommitter(log *hostLog) *committer {
	return &committer{hostLog: log, rescheduled: make(chan struct{}, 1)}
}

// setDecisions has them committed within delay.
func (c *committer) setDecisions(latest *decisions, delay time.Duration) {
	c.mutex.Lock()
	c.latest = latest
	c.mutex.Unlock()
	c.scheduleCommit(delay)
}

func (c *committer) scheduleCommit(delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dueAt = clock.SelectEarliestSet(c.dueAt, time.Now().Add(delay))
	notify.Send(c.rescheduled)
}

// forgetStoredState has everything written again, because the repository may have lost them.
func (c *committer) forgetStoredState() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stored = decisions{}
}

// runCommits commits the decisions that no publication has taken, until ctx ends.
func (c *committer) runCommits(ctx context.Context) error {
	cycle := c.node.Settings.Cycle.Duration()
	backOff := retry.NewBackOff(computeMaxRetryDelay(cycle))
	for ctx.Err() == nil {
		c.mutex.Lock()
		latest, delay := c.latest, time.Until(cmp.Or(c.dueAt, time.Now().Add(cycle)))
		c.mutex.Unlock()
		if delay <= 0 {
			_, err := c.commitDecisions(ctx, nil, 0)
			if isRefusal(err) {
				err = c.commitSeparately(ctx, latest)
			}
			if err == nil {
				backOff.Reset()
				continue
			}
			ca.SetErrorAlarm(c.node.Daemon.Alarms, ca.AlarmLedgerNotWritten, daemon.SeverityWarning, err)
			clock.Sleep(ctx, backOff.NextBackOff())
			continue
		}
		select {
		case <-c.rescheduled:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return nil
}

// isRefusal reports whether the repository has refused the content of a commit, so that a part of it may succeed.
func isRefusal(err error) bool {
	_, isLedgerRefusal := errors.AsType[*ledger.Refusal](err)
	statuses := []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusTooManyRequests}
	return isLedgerRefusal || slices.Contains(statuses, httpapi.GetStatus(err))
}

// publishObjects is the publisher.PublishFunc. Decisions that the repository refuses do not delay the objects.
func (c *committer) publishObjects(ctx context.Context, objects []publication.Change, uploadID uint64) (model.Position, error) {
	position, err := c.commitDecisions(ctx, objects, uploadID)
	if isRefusal(err) {
		position, _, err = c.commitChange(ctx, func() decisions { return decisions{} }, objects, uploadID)
	}
	return position, err
}

// commitDecisions commits the latest decisions with objects. Without objects, it does so only if they are still due.
func (c *committer) commitDecisions(ctx context.Context, objects []publication.Change, uploadID uint64) (model.Position, error) {
	isTaken := false
	position, admitted, err := c.commitChange(ctx, func() decisions {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		// A publication may have taken them while this call waited for it.
		isTaken = isTaken || hasObjects(objects, uploadID) || !c.dueAt.IsZero() && !time.Now().Before(c.dueAt)
		if !isTaken {
			return decisions{}
		}
		c.dueAt = time.Time{}
		taken := *c.latest
		c.stored.entries, taken.entries = splitEntries(taken.entries, c.stored.entries)
		return taken
	}, objects, uploadID)
	if err == nil {
		c.mutex.Lock()
		c.stored.entries = append(c.stored.entries, admitted.entries...)
		c.mutex.Unlock()
	}
	if err != nil || admitted.omittedCount > 0 {
		c.scheduleCommit(0)
	} else if isTaken {
		ca.SetErrorAlarm(c.node.Daemon.Alarms, ca.AlarmLedgerNotWritten, daemon.SeverityWarning, admitted.failure)
	}
	return position, err
}

// splitEntries returns the entries that known has, and the others.
func splitEntries(entries, known []ledger.Entry) (common, others []ledger.Entry) {
	formatEntry := func(entry ledger.Entry) string { return fmt.Sprint(entry) }
	isKnown := map[string]bool{}
	for _, entry := range known {
		isKnown[formatEntry(entry)] = true
	}
	for _, entry := range entries {
		if isKnown[formatEntry(entry)] {
			common = append(common, entry)
		} else {
			others = append(others, entry)
		}
	}
	return common, others
}

// commitSeparately keeps a part that the repository refuses from blocking the others. It returns the first error.
func (c *committer) commitSeparately(ctx context.Context, all *decisions) (firstErr error) {
	var parts []decisions
	for _, entry := range all.entries {
		parts = append(parts, decisions{entries: []ledger.Entry{entry}})
	}
	parts = append(parts, decisions{record: all.record}, decisions{routers: all.routers},
		decisions{certificates: all.certificates, revokedSKIs: all.revokedSKIs})
	for _, part := range parts {
		_, _, err := c.commitChange(ctx, func() decisions { return part }, nil, 0)
		if firstErr = cmp.Or(firstErr, err); err != nil && !isRefusal(err) {
			break
		}
	}
	return firstErr
}

// commitEntries commits those of entries that have an effect, and returns the first error or unexpected refusal.
func (c *committer) commitEntries(ctx context.Context, entries ...ledger.Entry) (failure error) {
	for chunk := range slices.Chunk(entries, maxCommitEntryCount) {
		_, outcome, err := c.commitChange(ctx, func() decisions { return decisions{entries: chunk} }, nil, 0)
		if err != nil {
			return err
		}
		failure = cmp.Or(failure, outcome.failure)
	}
	return failure
}

// commitChange commits, with objects, the part of the result of getDecisions that the repository lacks.
func (c *committer) commitChange(
	ctx context.Context, getDecisions func() decisions, objects []publication.Change, uploadID uint64,
) (position model.Position, admitted admission, err error) {
	var taken decisions
	var change logclient.Change[memberlog.State]
	buildChange := func(view logclient.View[memberlog.State]) (_ logclient.Change[memberlog.State], err error) {
		taken = getDecisions()
		if admitted, err = c.admitEntries(ctx, view.Revision, taken.entries); err != nil {
			return change, err
		}
		change = c.selectUnstored(taken)
		change.Objects, change.UploadID = objects, uploadID
		change.Events = append(convertEntries(admitted.entries), c.listCertificateEvents(view.State, taken)...)
		if view.Revision == 0 {
			c.addSeed(&change)
		}
		return change, nil
	}
	isUrgent := func() bool { return c.hasEmergency.Load() && (hasObjects(objects, uploadID) || c.hasUnstoredRecord()) }
	result, err := c.CommitUrgently(ctx, isUrgent, buildChange)
	if errors.Is(err, publication.ErrNoLogs) {
		if _, err = buildChange(logclient.View[memberlog.State]{}); err == nil {
			result.Position, err = c.writeWithoutLog(ctx, change, admitted.entries)
		}
	}
	if err != nil {
		return position, admitted, err
	}
	if result.LedgerPosition != 0 {
		c.lastResult.Store(&result)
	}
	c.mutex.Lock()
	if change.Routers != nil {
		c.stored.routers = taken.routers
	}
	c.stored.record = cmp.Or(taken.record, c.stored.record)
	c.mutex.Unlock()
	if change.Record != nil {
		taken.record.Acknowledge(ctx)
	}
	return result.Position, admitted, nil
}

func (c *committer) hasUnstoredRecord() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.latest != nil && c.latest.record != nil && c.latest.record != c.stored.record
}

// selectUnstored returns a change with the record and the routers of taken, unless the repository has them.
func (c *committer) selectUnstored(taken decisions) (change logclient.Change[memberlog.State]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if taken.record != nil && taken.record != c.stored.record {
		change.Record = taken.record.Content
	}
	if taken.routers != nil && (c.stored.routers == nil || !slices.Equal(taken.routers, c.stored.routers)) {
		change.Routers = &taken.routers
	}
	return change
}

func (c *committer) listCertificateEvents(state memberlog.State, taken decisions) (events []authority.Event) {
	author := memberlog.Author{Member: c.author.Member, Actor: rollover.ActorSchedule}
	isLogged := map[model.SKI]bool{}
	for _, certificate := range state.Certificates {
		isLogged[certificate.SKI] = true
	}
	for _, ski := range taken.revokedSKIs {
		if isLogged[ski] {
			events = append(events, author.RevokeCertificate(ski))
		}
	}
	for _, certificate := range taken.certificates {
		if !isLogged[certificate.SKI] {
			events = append(events, author.IssueCertificate(certificate))
		}
	}
	return events
}

func convertEntries(entries []ledger.Entry) (events []authority.Event) {
	for _, entry := range entries {
		events = append(events, authority.Event{Entry: entry})
	}
	return events
}

// admission is the result of applying the ledger's rules before a commit, which one refused entry would fail as a whole.
type admission struct {
	// entries have an effect. omittedCount others did not fit into the commit.
	entries      []ledger.Entry
	omittedCount int
	// refusal is the first one, and failure the first that is not the result of a later decision.
	refusal, failure error
}

// hasEntriesOfOwnCommit reports whether this process has committed revision, and the ledger's long-poll has returned its entries.
func (c *committer) hasEntriesOfOwnCommit(revision uint64) bool {
	last := c.lastResult.Load()
	return last != nil && last.View.Revision == revision &&
		c.node.Ledger.GetView().GetMember(c.author.Member).LastPosition >= last.LedgerPosition
}

// admitEntries evaluates entries on the ledger as of revision.
func (c *committer) admitEntries(ctx context.Context, revision uint64, entries []ledger.Entry) (admitted admission, err error) {
	if len(entries) == 0 {
		return admitted, nil
	}
	if revision == 0 || revision != c.ledgerRevision && !c.hasEntriesOfOwnCommit(revision) {
		if err := c.node.Ledger.Synchronize(ctx); err != nil {
			return admitted, err
		}
	}
	if revision > 0 {
		c.ledgerRevision = revision
	}
	view := c.node.Ledger.GetView()
	state, now := view.State, time.Now().Add(view.ClockOffset)
	writer := ledger.Writer{Identity: fmt.Sprintf("pathseal://as%d", c.author.Member), Member: c.author.Member, IsCA: true}
	for index, entry := range entries {
		if len(admitted.entries) == maxCommitEntryCount {
			admitted.omittedCount = len(entries) - index
			break
		}
		next, refusals := state.AppendEntries(writer, now, entry)
		if refusal := refusals[0]; refusal != nil {
			admitted.refusal = cmp.Or(admitted.refusal, error(refusal))
			if !slices.Contains([]string{ledger.CodeRevoked, ledger.CodeWithheld, ledger.CodeSuperseded}, refusal.Code) {
				admitted.failure = cmp.Or(admitted.failure, error(refusal))
			}
		} else if next.CountEntries() > state.CountEntries() {
			state, admitted.entries = next, append(admitted.entries, entry)
		}
	}
	return admitted, nil
}

// commitRequest commits the events of an operator's request unless the ledger refuses the first, for example for its Basis.
// The error has the HTTP status for the outcome.
func (c *committer) commitRequest(ctx context.Context, events ...authority.Event) error {
	ctx, cancel := context.WithTimeout(ctx, ca.RecordTimeout)
	defer cancel()
	buildChange := func(view logclient.View[memberlog.State]) (change logclient.Change[memberlog.State], err error) {
		admitted, err := c.admitEntries(ctx, view.Revision, []ledger.Entry{events[0].Entry})
		change.Events = events
		if _, isKnown := c.getState(); !isKnown {
			err = errors.New("this CA has not read the member's state")
		} else if view.Revision == 0 {
			c.addSeed(&change)
		}
		return change, cmp.Or(err, admitted.refusal)
	}
	_, err := c.Commit(ctx, buildChange)
	if errors.Is(err, publication.ErrNoLogs) {
		if err = c.node.Ledger.Commit(ctx, events[0].Entry); err == nil {
			err = c.enqueueEvents(events...)
		}
	} else if err == nil {
		err = c.node.Ledger.Synchronize(ctx)
	}
	return ca.ExplainCommitError(err)
}
