package member

import (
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
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/reverse"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// alarmConfigDiffers (warning) means that the file differs from the member's state, which stays in force. Action: Correct the file and
	// reload, or run `ca apply-config`.
	alarmConfigDiffers = "config_differs"
	// alarmConfigNotSaved (critical) means that the applied version of the configuration cannot be written. Action: Free space, or repair the
	// disk.
	alarmConfigNotSaved = "config_not_saved"
	// alarmLogNotSaved (warning) means that the copy of the member's log cannot be written. Action: Free space, or repair the disk.
	alarmLogNotSaved = "log_not_saved"
	// alarmROAFileBlank (warning) means that `roa_file` was blank at the start. Its ROAs stay published. Action: Restore the file and reload.
	alarmROAFileBlank = "roa_file_blank"

	// reloadCommitTimeout is how long a reload waits for the repository. It also succeeds without it.
	reloadCommitTimeout = 3 * time.Second
)

// hostLog is the member's log as one host follows it, active or standby, and the host's configuration as a source of its events.
// It is safe for concurrent use.
type hostLog struct {
	*logclient.Log[memberlog.State]
	node   *ca.Node
	author memberlog.Author
	// connections holds those of the routers that dial this host.
	connections *reverse.Registry
	// queued wakes runSubmissions, and changed runComparisons.
	queued, changed chan struct{}
	file            atomic.Pointer[memberlog.Version]
	// blankFile is the first value of file if roa_file was blank. That version says nothing about the ROAs that it lacks.
	blankFile *memberlog.Version
	// movedNames lists the routers whose address in file is known to be wrong.
	movedNames atomic.Pointer[[]string]

	// mutex serializes the changes of the applied version.
	mutex       sync.Mutex
	applied     ca.AppliedVersion
	appliedFile *ca.StateFile[ca.AppliedVersion]
	// isUnsaved means that the last write of appliedFile has failed.
	isUnsaved bool
	// sources describes the files from which the applied version was read.
	sources ca.SourceFiles

	unseeded unseededState
}

// openHostLog submits what a start may submit. A host that has applied no version adopts its file.
func openHostLog(n *ca.Node) (h *hostLog, err error) {
	h = &hostLog{
		node: n, author: memberlog.Author{Member: n.Settings.ASN, Actor: memberlog.ActorConfiguration, Now: time.Now},
		queued: make(chan struct{}, 1), changed: make(chan struct{}, 1),
		appliedFile: ca.NewStateFile[ca.AppliedVersion](n.Settings, ca.AppliedVersionFileName, n.Daemon.Alarms, alarmConfigNotSaved),
	}
	h.Log, err = logclient.Open(logclient.Options[memberlog.State]{
		ID: authority.ID{ASN: n.Settings.ASN, Enrolment: n.GetEnrolmentSKI()}, Fold: memberlog.Fold{}, Repository: n.Repository,
		Cycle: model.Cycle(n.Settings.Cycle), Directory: n.Settings.DataDirectory.String(), Logger: n.Daemon.Logger,
		GetSigner: n.GetLogSigner, IsTrustedKey: n.IsOwnKey, Secret: ca.LoadLogSecret(n.Settings.KeyFile.String()),
		RebaseQueued: memberlog.RebaseQueued,
		HasLease:     func() bool { return n.Lease.GetStatus().State == api.LeaseActive },
		ObserveSave:  func(err error) { ca.SetErrorAlarm(n.Daemon.Alarms, alarmLogNotSaved, daemon.SeverityWarning, err) },
	})
	if err != nil {
		return nil, err
	}
	if h.applied, err = h.appliedFile.LoadState(); err != nil {
		return nil, err
	}
	file := n.GetLoadedConfig().Version
	h.file.Store(&file)
	if err := n.GetLoadedConfig().BlankROAFileError; err != nil {
		h.blankFile = &file
		ca.SetErrorAlarm(n.Daemon.Alarms, alarmROAFileBlank, daemon.SeverityWarning, err)
	}
	h.movedNames.Store(new([]string))
	if h.applied.EnrolmentSKI != n.GetEnrolmentSKI() {
		h.applied = ca.AppliedVersion{EnrolmentSKI: n.GetEnrolmentSKI(), Version: file}
	}
	// A full disk must not keep a CA from starting. The next reload submits the same events.
	if err := h.applyStart(n.GetLoadedConfig()); err != nil {
		ca.SetErrorAlarm(n.Daemon.Alarms, alarmConfigNotSaved, daemon.SeverityCritical, err)
	}
	httpapi.HandleQuery(n.Daemon.Mux, "POST "+api.PathConfigApply, httpapi.AllowSameNetwork(identity.RoleOperator), h.handleReplacement)
	return h, nil
}

// listTasks returns the tasks that every host runs.
func (h *hostLog) listTasks() []func(context.Context) error {
	return []func(context.Context) error{h.Run, h.runSubmissions, h.runComparisons}
}

// predictState returns the state after the events of the outbox.
func (h *hostLog) predictState() memberlog.State {
	queued, _ := h.ListQueued() // runSubmissions reports a damaged outbox.
	state, _ := h.getState()
	if h.isImported() {
		return state
	}
	return state.ApplyEvents(queued)
}

func (h *hostLog) enqueueEvents(events ...authority.Event) error {
	err := h.Enqueue(events...)
	if err == nil {
		h.addUnseededEvents(events)
		notify.Send(h.queued)
	}
	return err
}

// applyReload submits the difference from the applied version to that of loaded.
func (h *hostLog) applyReload(ctx context.Context, loaded *ca.LoadedConfig) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state, file := h.predictState(), loaded.Version
	applied := h.applied.RemoveItems(h.applied.Unconfirmed.SelectCommonItems(file).RemoveUndecidableRemovals(state))
	if err := memberlog.CheckRemovals(state, applied, file); err != nil {
		return err
	}
	events := h.author.PlanReload(state, applied, file)
	if err := h.checkASPAEvents(ctx, state, events); err != nil {
		return err
	}
	if err := h.submitEvents(events, file, loaded.Sources); err != nil {
		return err
	}
	h.file.Store(&file)
	h.node.Daemon.Alarms.Clear(alarmROAFileBlank)
	h.waitForOutbox(ctx, reloadCommitTimeout)
	notify.Send(h.changed)
	return nil
}

// waitForOutbox reports whether the queued events have taken effect within timeout.
func (h *hostLog) waitForOutbox(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for delay := time.Millisecond; ; delay = min(2*delay, timeout/10) {
		if queued, _ := h.ListQueued(); len(queued) == 0 || h.GetView().Revision == 0 {
			return true
		} else if !clock.Sleep(ctx, delay) {
			return false
		}
	}
}

// handleReplacement makes the state equal to the loaded configuration.
func (h *hostLog) handleReplacement(request *http.Request) (api.ConfigChanges, error) {
	if h.node.IsHosted() {
		return api.ConfigChanges{}, httpapi.Errorf(http.StatusBadRequest, "a hosted CA has no configuration to apply; nothing was changed")
	}
	if err := h.node.GetLoadedConfig().BlankROAFileError; err != nil {
		return api.ConfigChanges{}, httpapi.Errorf(http.StatusPreconditionFailed, "restore roa_file and reload; nothing was changed: %w", err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	err := h.synchronizeState(request.Context())
	state, isKnown := h.getState()
	if err != nil || !isKnown {
		return api.ConfigChanges{}, httpapi.Errorf(http.StatusServiceUnavailable, "this CA has not read the member's state; nothing was changed")
	}
	file := *h.file.Load()
	events := h.author.PlanReplacement(state, file)
	if err := h.checkASPAEvents(request.Context(), state, events); err != nil {
		return api.ConfigChanges{}, err
	}
	changes := api.ConfigChanges{Changes: append([]string{}, memberlog.DescribeDifferences(state, file)...)}
	h.node.Daemon.Logger.Info("configuration applied", "actor", httpapi.GetCaller(request).String(), "change_count", len(changes.Changes))
	events = append(events, h.author.ConfirmItems(state.ApplyEvents(events), file)...)
	if err := h.submitEvents(events, file, h.sources); err != nil {
		return api.ConfigChanges{}, httpapi.Errorf(http.StatusInsufficientStorage, "%w", err)
	}
	if !h.waitForOutbox(request.Context(), ca.RecordTimeout) {
		return api.ConfigChanges{}, httpapi.Errorf(http.StatusGatewayTimeout, "the changes are not durable yet; the CA keeps retrying")
	}
	return changes, nil
}

// synchronizeState returns once getState has every decision that precedes the call. It is the path of a start, a takeover and
// a restore. An outbox that cannot be committed is no error, because it must not keep a CA from revoking.
func (h *hostLog) synchronizeState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ca.RecordTimeout)
	defer cancel()
	_, err := h.Synchronize(ctx)
	if err == nil || errors.Is(err, publication.ErrNoLogs) || errors.Is(err, logclient.ErrNotCommitted) {
		return nil
	}
	return fmt.Errorf("read the member's log: %w", err)
}

// runSubmissions commits queued events at once. Log.Run repeats a failed attempt.
func (h *hostLog) runSubmissions(ctx context.Context) error {
	for {
		select {
		case <-h.queued:
			_, _ = h.Synchronize(ctx)
		case <-ctx.Done():
			return nil
		}
	}
}

// runComparisons keeps the applied version, and the alarm for a configuration that differs from the state, current.
func (h *hostLog) runComparisons(ctx context.Context) error {
	var compared memberlog.State
	var comparedFile *memberlog.Version
	var comparedNames *[]string
	var observed appliedObservation
	for {
		_, changed := h.WatchView()
		_, isKnown := h.getState()
		state, file, movedNames := h.predictState(), h.file.Load(), h.movedNames.Load()
		isCompared := file == comparedFile && movedNames == comparedNames && hasSameItems(state, compared)
		if isKnown && !isCompared && !h.node.IsHosted() { // A hosted member has no file to correct.
			compared, comparedFile, comparedNames = state, file, movedNames
			expected := ignoreAddresses(state, *file, *movedNames)
			if file == h.blankFile {
				expected.ROAs = expected.ROAs.AddPayloads(state.ROAs)
			}
			differences := memberlog.DescribeDifferences(state, expected)
			h.node.SetListAlarm(alarmConfigDiffers, "the configuration differs from the member's state, which stays in force; correct the file and "+
				"reload, or run 'pathseal ca apply-config "+h.node.Daemon.Name+"' to", differences)
		}
		h.updateAppliedVersion(&observed)
		delay := h.node.Settings.Cycle.Duration() // An event that the outbox has skipped may leave the view as it is.
		if !h.repeatFailedSave() {
			delay = computeMaxRetryDelay(delay)
		}
		select {
		case <-changed:
		case <-h.changed:
		case <-time.After(delay):
		case <-ctx.Done():
			return nil
		}
	}
}

// hasSameItems compares what a file can change.
func hasSameItems(x, y memberlog.State) bool {
	return x.Freeze == y.Freeze && x.ROAs.IsIdentical(y.ROAs) && slices.Equal(x.Routers, y.Routers) && x.ASPAs.Equal(y.ASPAs)
}

func (h *hostLog) setMovedRouters(names []string) {
	if !slices.Equal(names, *h.movedNames.Load()) {
		h.movedNames.Store(&names)
		notify.Send(h.changed)
	}
}

// ignoreAddresses returns file with the enrolled address of each router that movedNames does not list.
func ignoreAddresses(state memberlog.State, file memberlog.Version, movedNames []string) memberlog.Version {
	file.Routers = slices.Clone(file.Routers)
	for index, router := range file.Routers {
		enrolled, isEnrolled := state.Routers.FindRouter(router.Name)
		if isEnrolled && enrolled.External == router.External && !slices.Contains(movedNames, router.Name) {
			file.Routers[index].Address = enrolled.Address
		}
	}
	return file
}

// openStandby is ca.Role.OpenStandby.
func openStandby(ctx context.Context, n *ca.Node) ([]func(context.Context) error, error) {
	h, err := openHostLog(n)
	if err != nil {
		return nil, err
	}
	h.connections = acceptRouterConnections(n, nil)
	n.SetReloadHook(func(reloaded *ca.LoadedConfig) error { return h.applyReload(ctx, reloaded) })
	refuseJoins(n)
	return append(h.listTasks(), h.connections.Run, h.recordStandbyCertificates), nil
}
