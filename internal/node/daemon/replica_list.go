package daemon

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// AlarmReplicaListOutdated (warning) means that the `repository` of a cache or CA lacks some of the replicas. Action: List them all, and
// restart the daemon.
const AlarmReplicaListOutdated = "replica_list_outdated"

// replicaProbeTimeout limits a search for the names of the listed replicas. The next one starts no sooner.
const replicaProbeTimeout = 30 * time.Second

// replicaList holds what has answered at the addresses of the setting repository.
type replicaList struct {
	mutex sync.Mutex
	names []string
	// soughtNames is the successors that the last completed search was for.
	soughtNames []string
	probedAt    time.Time
}

// CheckReplicaList compares addresses, the setting repository, with what the repository has stated: replicaCount, unless that is 0,
// and successors, the replicas that have replaced others. Only their names can be compared, since an address may be translated.
func (d *Daemon) CheckReplicaList(addresses []string, replicaCount int, successors []string) {
	list := &d.replicaList
	list.mutex.Lock()
	defer list.mutex.Unlock()
	unlisted := slices.DeleteFunc(slices.Clone(successors), func(name string) bool { return slices.Contains(list.names, name) })
	if len(unlisted) > 0 && time.Since(list.probedAt) > replicaProbeTimeout {
		list.probedAt = time.Now()
		go d.probeReplicas(addresses, successors)
	}
	unlisted = slices.DeleteFunc(unlisted, func(name string) bool { return !slices.Contains(list.soughtNames, name) })
	problem := fmt.Sprintf("the repository has %d replicas, but the setting repository lists %d", replicaCount, len(addresses))
	if len(addresses) >= replicaCount {
		problem = fmt.Sprintf("the replicas %q have replaced others, and have answered at no address of the setting repository", unlisted)
	}
	d.Alarms.Set(len(addresses) < replicaCount || len(unlisted) > 0, AlarmReplicaListOutdated, SeverityWarning,
		problem+", so this node can miss a running quorum; list every replica and restart")
}

func (d *Daemon) probeReplicas(addresses, successors []string) {
	ctx, cancel := context.WithTimeout(context.Background(), replicaProbeTimeout)
	defer cancel()
	client := httpapi.NewClient(d.Credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer client.Close()
	list := &d.replicaList
	var requests sync.WaitGroup
	for _, address := range addresses {
		requests.Go(func() {
			var status api.RepoStatus
			err := client.Get(ctx, strings.TrimSuffix(address, "/")+api.PathRepoStatus, &status)
			list.mutex.Lock()
			defer list.mutex.Unlock()
			if err == nil && !slices.Contains(list.names, status.Name) {
				list.names = append(list.names, status.Name)
			}
		})
	}
	requests.Wait()
	list.mutex.Lock()
	defer list.mutex.Unlock()
	list.soughtNames = successors
}
