package repo

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/repo/consensus"
)

// Alarm codes.
const (
	// alarmNoFederationCache (warning) means that the leader has heard only from members' caches for a cycle, so only iBGP peers relay.
	// Action: Run two caches of the federation.
	alarmNoFederationCache = "federation_cache_missing"
	// alarmNoQuorum (critical) means that this replica has no leader, and serves only revocation records. The text says why. Action: Run
	// `repo status`, and start the missing replicas.
	alarmNoQuorum = "repo_no_quorum"
	// alarmReplicaUnreachable (warning) means that the leader cannot reach the named replicas. Action: Start or replace them.
	alarmReplicaUnreachable = "repo_replica_unreachable"
	// alarmRolledBack (critical) means that a federation cache has seen a later position than the repository has. Action: Run `repo recover`.
	alarmRolledBack = "repo_rolled_back"
	// alarmWriteFailed (critical) means that a write to the log has failed or hangs. Action: Free space, or repair the disk.
	alarmWriteFailed = "repo_write_failed"
	// alarmCompactionFailed (warning) means that a snapshot could not be written, so the log keeps growing. Action: Free space, or repair the
	// disk.
	alarmCompactionFailed = "repo_compaction_failed"
)

func describeReplica(content *state, status consensus.Status) api.RepoStatus {
	description := api.RepoStatus{
		Phase: status.Phase.String(), Replicas: content.ReplicaNames, Position: content.Position, SessionID: content.SessionID,
		Term: status.Term, LastLogTerm: status.LastLog.Term, LastLogIndex: status.LastLog.Index,
		RouterCount: len(content.listRouters()), FormatVersion: content.getFormatVersion(), MaxFormatVersion: maxFormatVersion,
	}
	for _, publisher := range content.Publishers {
		description.ObjectCount += len(publisher.Objects)
		if publisher.Membership == membershipCertified {
			description.MemberCount++
		}
	}
	return description
}

func (r *replica) getStatus() api.RepoStatus {
	isReplacing := r.isReplacing.Load() // If a replacement has just cleared it, the later view has the new name.
	view := r.view.Load()
	status := describeReplica(view.state, view.status)
	status.IsReplacing = isReplacing
	status.Name = r.transport.getReplica(r.id).Name
	status.Leader = r.transport.getReplica(view.leaderID).Name
	if !hasLeader(view) {
		status.Reason = r.explainView(view)
		status.NeedsRecovery = view.blocker.Reason == consensus.ReasonMajorityLost
	}
	return status
}

func (r *replica) serveStatus(*http.Request) (api.RepoStatus, error) { return r.getStatus(), nil }

// explainView says why requests are not being answered, and what an operator can do.
func (r *replica) explainView(view *replicaView) string {
	var names []string
	for index, replica := range *r.transport.replicas.Load() {
		if view.blocker.Replicas.Contains(uint64(index) + 1) {
			names = append(names, replica.Name)
		}
	}
	switch reason, replicas := view.blocker.Reason, strings.Join(names, ", "); {
	case r.isDiskFailing.Load():
		return "cannot write to the data directory"
	case view.state.isRetired(r.transport.getReplica(r.id).Name):
		return "this replica has been replaced"
	case view.status.Phase == consensus.PhaseServing:
		return "no answer from a quorum"
	case reason == consensus.ReasonResized:
		return fmt.Sprintf("the data directory is that of %d replicas, but the configuration lists %d; "+
			"waiting for the epoch that `pathseal repo recover` begins on one of them",
			len(view.state.ReplicaNames), len(r.transport.peers)+1)
	case reason == consensus.ReasonNoReply:
		return "waiting for a leader, or for " + replicas + " to answer so that a cold start can begin"
	case reason == consensus.ReasonNotInitialized:
		return "every data directory is empty; `pathseal repo init` creates a repository"
	case reason == consensus.ReasonForeignRepository:
		return "`pathseal repo init` was run more than once; the older repository is on " + replicas +
			"; empty the data directories that hold the unneeded one"
	case reason == consensus.ReasonMajorityLost:
		return "the data of " + replicas + " is lost or restored; run `pathseal repo recover` on the replica with the longest log"
	case reason == consensus.ReasonLongerLog:
		return "the recovered epoch lacks entries held by " + replicas + "; run `pathseal repo recover` there"
	case reason == consensus.ReasonEarlierEpochRuns:
		return "the new epoch begins after a restart of " + replicas
	case reason == consensus.ReasonQuorumRuns && view.status.Phase == consensus.PhaseWaiting:
		return "waiting for the leader's barrier; a replica with a new name needs `pathseal repo replace`"
	default:
		return "joining the other replicas"
	}
}

// monitorAlarms raises an alarm for each condition that holds at two consecutive checks.
func (r *replica) monitorAlarms(ctx context.Context) error {
	ticker := time.NewTicker(2 * r.electionTimeout)
	defer ticker.Stop()
	var wasLeaderless, hadFailures bool
	manifests := expiryMonitor{}
	hadFederationCacheAt := time.Now()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		view := r.view.Load()
		if hasLeader(view) { // Otherwise the state may be old.
			manifests.updateAlarm(r.process.Alarms, view.state, r.clock.GetTime())
			updateLedgerAlarms(r.process.Alarms, &view.state.Ledger, r.cycle, r.clock.GetTime())
		}
		var failures []string
		for _, id := range slices.Sorted(maps.Keys(r.transport.peers)) {
			// Only the leader sends to every peer.
			if failure := r.transport.peers[id].failure.Load(); failure != nil && view.leaderID == r.id {
				failures = append(failures, fmt.Sprintf("%s: %v", r.transport.getReplica(id).Name, failure.err))
			}
		}
		r.process.Alarms.Set(wasLeaderless && !hasLeader(view), alarmNoQuorum, daemon.SeverityCritical, r.explainView(view))
		r.process.Alarms.Set(hadFailures && len(failures) > 0, alarmReplicaUnreachable, daemon.SeverityWarning,
			strings.Join(failures, "; "))
		if !r.reports.LacksFederationCache() {
			hadFederationCacheAt = time.Now()
		}
		r.process.Alarms.Set(time.Since(hadFederationCacheAt) > time.Duration(r.cycle), alarmNoFederationCache, daemon.SeverityWarning,
			"no cache of the federation has reported for a cycle, so routers cannot reach a cache through other networks; run two")
		wasLeaderless = !hasLeader(view)
		hadFailures = len(failures) > 0
	}
}

func (r *replica) registerMetrics() {
	r.process.Registry.MustRegister(ledgerCollector{r})
	addGauge := func(name, help string, getValue func(api.RepoStatus) uint64) {
		r.process.AddGauge("pathseal_repo_"+name, help, func() float64 { return float64(getValue(r.getStatus())) })
	}
	addGauge("epoch", "Epoch of the applied state.", func(status api.RepoStatus) uint64 { return status.Epoch })
	addGauge("serial", "RRDP serial of the applied state.", func(status api.RepoStatus) uint64 { return status.Serial })
	addGauge("term", "Raft term.", func(status api.RepoStatus) uint64 { return status.Term })
	addGauge("objects", "Published objects.", func(status api.RepoStatus) uint64 { return uint64(status.ObjectCount) })
	addGauge("members", "Networks that the trust anchor certifies.", func(status api.RepoStatus) uint64 {
		return uint64(status.MemberCount)
	})
	addGauge("routers", "Enrolled signing routers.", func(status api.RepoStatus) uint64 { return uint64(status.RouterCount) })
	addGauge("leader", "1 on the leader.", func(status api.RepoStatus) uint64 {
		if status.Leader == status.Name {
			return 1
		}
		return 0
	})
}
