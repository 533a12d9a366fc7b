package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo"
)

const replicaPollInterval = 500 * time.Millisecond

// mayLoseMajority reports whether the events wipe or restore more than half of replicas.
func (r *runner) mayLoseMajority(replicas []*inventory.Node) bool {
	lostCount := 0
	for _, replica := range replicas {
		losesDisk := func(e *eventRun) bool { return e.Node == replica.ID && (e.Disk == DiskWiped || e.Disk == DiskRestored) }
		if slices.ContainsFunc(r.events, losesDisk) {
			lostCount++
		}
	}
	return lostCount > len(replicas)/2
}

// superviseRepository acts as the federation's operator until ctx ends: it recovers a repository
// that has lost a majority of its disks, which never resumes by itself. That needs the replicas'
// data directories, so it does nothing in a lab on several hosts.
func (r *runner) superviseRepository(ctx context.Context) error {
	replicas := r.lab.ListNodes(identity.RoleRepo)
	if r.scenario.NoRecovery || len(r.lab.ListHosts()) > 1 || !r.mayLoseMajority(replicas) {
		return nil
	}
	for availableAt := time.Now(); sleepFor(ctx, replicaPollInterval) == nil; {
		statuses := make([]api.RepoStatus, len(replicas))
		request, cancel := context.WithTimeout(ctx, minRequestTimeout)
		err := forEachNode(replicas, func(replica *inventory.Node) error {
			return r.lab.Get(request, replica, api.PathRepoStatus, &statuses[slices.Index(replicas, replica)])
		})
		cancel()
		if slices.ContainsFunc(statuses, func(status api.RepoStatus) bool { return status.Reason == "" }) {
			availableAt = time.Now()
		} else if err == nil && slices.ContainsFunc(statuses, func(status api.RepoStatus) bool { return status.NeedsRecovery }) {
			if err := r.recoverRepository(context.WithoutCancel(ctx), replicas, availableAt); err != nil {
				return fmt.Errorf("recover the repository: %w", err)
			}
		}
	}
	return nil
}

// recoverRepository does nothing while a replica is under a fault. It records the whole outage,
// from availableAt, as a crash of all replicas.
func (r *runner) recoverRepository(ctx context.Context, replicas []*inventory.Node, availableAt time.Time) error {
	record := inventory.FaultRecord{ID: "repo recover@" + r.id, Type: TypeCrash, Time: availableAt}
	for _, replica := range replicas {
		record.Nodes = append(record.Nodes, replica.ID)
		if state := r.processes[replica]; state != nil {
			state.mutex.Lock()
			defer state.mutex.Unlock()
			if state.countsByType[TypeCrash]+state.countsByType[TypePause] > 0 {
				return nil
			}
		}
	}
	r.reporter.Printf("warning: most replicas have lost their data, which P3 does not cover: running 'repo recover'")
	return r.recordFault(record, func() error {
		if err := r.supervisor.KillNodes(ctx, replicas...); err != nil {
			return err
		}
		return errors.Join(r.recoverLongestLog(replicas), r.supervisor.StartNodes(ctx, replicas...))
	})
}

func (r *runner) recoverLongestLog(replicas []*inventory.Node) error {
	var source *repo.Config
	var longest api.RepoStatus
	for _, replica := range replicas {
		settings, err := repo.LoadConfig(r.lab.ResolvePath(replica.ConfigFile))
		if err != nil {
			return err
		}
		status, err := repo.ReadStatus(settings)
		if err != nil {
			return err
		}
		if source == nil || cmp.Or(cmp.Compare(status.Epoch, longest.Epoch),
			cmp.Compare(status.LastLogTerm, longest.LastLogTerm), cmp.Compare(status.LastLogIndex, longest.LastLogIndex)) > 0 {
			source = settings
			longest = status
		}
	}
	return repo.Recover(source, nil)
}
