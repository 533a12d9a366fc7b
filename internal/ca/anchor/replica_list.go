package anchor

import (
	"slices"

	"pathseal.example/pathseal/internal/ca"
)

// replicasFileName, in the members directory, tells commands on that directory where the daemon reaches the repository.
const replicasFileName = "replicas.json"

func (d membersDirectory) loadReplicas() ([]string, error) {
	replicas, err := ca.LoadPEMFile(d.joinPath(replicasFileName), parseVersionedJSON[[]string])
	if err != nil {
		return nil, err
	}
	return *replicas, nil
}

func (d membersDirectory) storeReplicas(replicas []string) error {
	if stored, err := d.loadReplicas(); err == nil && slices.Equal(stored, replicas) {
		return nil
	}
	return writeVersionedJSON(d.joinPath(replicasFileName), replicas)
}

// ListReplicas returns the repository's addresses in the configuration with which the daemon last ran on this directory.
func (t *TrustAnchor) ListReplicas() ([]string, error) { return t.directory.loadReplicas() }
