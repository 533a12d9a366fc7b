package daemon

import "fmt"

// AlarmReplicaListOutdated (warning) means that the `repository` of a cache or CA lacks some of the replicas. Action: List them all, and
// restart the daemon.
const AlarmReplicaListOutdated = "replica_list_outdated"

// CheckReplicaList compares the length of the repository setting with replicaCount, which is 0 if the repository has not stated it.
func (a *Alarms) CheckReplicaList(configuredCount, replicaCount int) {
	a.Set(configuredCount < replicaCount, AlarmReplicaListOutdated, SeverityWarning, fmt.Sprintf(
		"the repository has %d replicas, but the setting repository lists %d, so this node can miss a running quorum; "+
			"list every replica and restart",
		replicaCount, configuredCount))
}
