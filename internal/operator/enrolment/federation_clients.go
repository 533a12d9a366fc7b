package enrolment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const clientListTimeout = 10 * time.Second

// listFederationClients returns the federation's nodes that the replicas have seen, whichever host issued their
// credentials. It fails if no replica answers, unless the trust anchor has never run on this directory.
func (f *Federation) listFederationClients(ctx context.Context) ([]identity.CertificateRecord, error) {
	replicas, credentials, err := f.prepareRepositoryAccess()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	client := httpapi.NewClient(credentials, identity.AcceptRole(identity.FederationASN, identity.RoleRepo))
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, clientListTimeout)
	defer cancel()
	lists, failures := make([][]identity.CertificateRecord, len(replicas)), make([]error, len(replicas))
	var requests sync.WaitGroup
	for index, address := range replicas {
		requests.Go(func() {
			failures[index] = client.Get(ctx, strings.TrimSuffix(address, "/")+api.PathFederationClients, &lists[index])
		})
	}
	requests.Wait()
	if !slices.Contains(failures, nil) {
		return nil, fmt.Errorf("no replica lists the federation's nodes: %w", errors.Join(failures...))
	}
	return slices.Concat(lists...), nil
}
