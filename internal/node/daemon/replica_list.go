package daemon

import "fmt"

// AlarmReplicaListOutdated is raised by a cache or CA whose configuration lacks some of the repository's replicas.
const AlarmReplicaListOutdated = "replica_list_outdated"

// CheckReplicaList compares the length of the repository setting with replicaCount, which is 0 if the repository has not stated it.
func (a *Alarms) CheckReplicaList(configuredCount, replicaCount int) {
	a.Set(configuredCount < replicaCount, AlarmReplicaListOutdated, SeverityWarning, fmt.Sprintf(
		"the repository has %d replicas, but the setting repository lists %d, so this node can miss a running quorum; "+
			"list every replica and restart",
		replicaCount, configuredCount))
}
