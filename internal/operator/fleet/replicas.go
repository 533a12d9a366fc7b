package fleet

import (
	"context"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// ReplicaFileName is the file, beside an operator's credentials, with one replica address per line.
	ReplicaFileName       = "replicas.txt"
	maxReplicaFileBytes   = 8 << 10
	maxRememberedReplicas = 16
	// replicaSearchTimeout limits the search for replicas once some are known, and furtherReplicaTimeout once a daemon has named one.
	replicaSearchTimeout  = time.Second
	furtherReplicaTimeout = 50 * time.Millisecond
)

// RememberReplicas lets f use the replicas that earlier commands have saved at path, and makes Close save those that f learns.
func (f *Fleet) RememberReplicas(path string) {
	text, _ := config.ReadText(path, maxReplicaFileBytes) // Without the file, the listed daemons name the replicas.
	f.replicaPath, f.rememberedReplicas = path, strings.Fields(string(text))
}

// listKnownReplicas returns the listed replicas, and then those that a CA has named or, without any, the remembered ones.
func (f *Fleet) listKnownReplicas() (addresses []string) {
	var listed, named []string
	for _, endpoint := range f.Endpoints {
		if endpoint.GetIdentity().Role == identity.RoleRepo {
			listed = append(listed, endpoint.Address)
		} else if repository := endpoint.repository.Load(); repository != nil && f.nodes == nil {
			named = append(named, *repository...)
		}
	}
	if len(named) == 0 {
		named = f.rememberedReplicas
	}
	for _, address := range slices.Concat(listed, named) {
		if address = strings.TrimPrefix(address, "https://"); !slices.Contains(addresses, address) && len(addresses) < maxRememberedReplicas {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// searchReplicas is listKnownReplicas after asking the daemons. It needs no quorum.
func (f *Fleet) searchReplicas(ctx context.Context) []string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(f.rememberedReplicas) > 0 {
		time.AfterFunc(replicaSearchTimeout, cancel)
	}
	if f.nodes == nil {
		f.VisitEndpoints(func(_ int, endpoint *Endpoint) {
			if replicas, _ := endpoint.listReplicas(ctx); len(replicas) > 0 {
				time.AfterFunc(furtherReplicaTimeout, cancel)
			}
		})
	}
	return f.listKnownReplicas()
}

func (f *Fleet) saveReplicas() {
	known := slices.Sorted(slices.Values(f.listKnownReplicas()))
	if f.replicaPath != "" && !slices.Equal(known, f.rememberedReplicas) {
		_ = durable.WriteFile(f.replicaPath, []byte(strings.Join(known, "\n")+"\n"), 0o644) // The directory may be read-only.
	}
}

// fetchLease also keeps the replicas that the CA names.
func (e *Endpoint) fetchLease(ctx context.Context) (status api.LeaseStatus, err error) {
	if err = e.Get(ctx, api.PathLease, &status); err == nil {
		e.repository.Store(&status.Repository)
	}
	return status, err
}
