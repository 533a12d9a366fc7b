package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// repositoryCycle scales a repository client's timers: it tries another replica after 2 s and gives up after 15 s.
const repositoryCycle = 30 * time.Second

// knownReplicaTimeout is how long a replica that answered last, and has since stalled, delays the search for another.
const knownReplicaTimeout = 2 * time.Second

// ErrNoRepository means that the daemons include no replica, and no CA that names one.
var ErrNoRepository = errors.New("no replica of the repository, and no CA that names one")

// FetchLedgerSummary returns what the ledger says about the time since from: about every
// member to a federation operator, and about its own network to a member's.
func (f *Fleet) FetchLedgerSummary(ctx context.Context, from time.Time) (ledger.Summary, error) {
	return callRepository(ctx, f, func(client *publication.Client) (ledger.Summary, error) {
		return client.ReadLedgerSummary(ctx, ledger.SummaryQuery{From: from})
	})
}

// callRepository runs call on the replicas that answered last and, if that fails, on any that answer now.
func callRepository[T any](ctx context.Context, f *Fleet, call func(*publication.Client) (T, error)) (result T, err error) {
	if client := f.repository.Load(); client != nil {
		attemptCtx, cancel := context.WithTimeout(ctx, knownReplicaTimeout)
		_, err = client.ReadLedgerPosition(attemptCtx)
		cancel()
		if err == nil {
			result, err = call(client)
		}
		if err == nil {
			return result, nil
		}
	}
	client, err := f.findRepository(ctx)
	if err != nil {
		return result, err
	}
	if previous := f.repository.Swap(client); previous != nil {
		previous.Close()
	}
	result, err = call(client)
	return result, describeTransportError("the repository", err)
}

// HasMemberCredentials reports whether every daemon is reached with the credentials of one member.
func (f *Fleet) HasMemberCredentials() bool { return f.operatorASN != identity.FederationASN }

// findRepository returns a client of the first listed replica that has a quorum, or of the replicas that a listed CA names,
// or else of the remembered ones.
func (f *Fleet) findRepository(ctx context.Context) (*publication.Client, error) {
	credentials, err := f.GetCredentials()
	if err != nil {
		return nil, err
	}
	isReplicaKnown := slices.ContainsFunc(f.nodes, func(node Node) bool { return node.Role == identity.RoleRepo })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan *publication.Client, 1)
	failures := make([]error, len(f.Endpoints))
	f.VisitEndpoints(func(index int, endpoint *Endpoint) {
		if isReplicaKnown && endpoint.GetIdentity().Role != identity.RoleRepo {
			return
		}
		replicas, err := endpoint.listReplicas(ctx)
		if len(replicas) == 0 {
			failures[index] = err
			return
		}
		client := publication.NewClient(credentials, replicas, repositoryCycle)
		_, err = client.ReadLedgerPosition(ctx)
		failures[index] = describeTransportError("the repository", err)
		if failures[index] == nil {
			select {
			case found <- client:
				cancel()
				return
			default:
			}
		}
		client.Close()
	})
	if len(found) > 0 {
		return <-found, nil
	}
	if len(f.rememberedReplicas) > 0 {
		client := publication.NewClient(credentials, f.rememberedReplicas, repositoryCycle)
		if _, err := client.ReadLedgerPosition(ctx); err == nil {
			return client, nil
		}
		client.Close()
	}
	var notListed error = &config.InputError{Err: fmt.Errorf("%s has %w", f.source, ErrNoRepository)}
	failures = slices.CompactFunc(slices.DeleteFunc(failures, func(err error) bool { return err == nil }),
		func(left, right error) bool { return left.Error() == right.Error() })
	return nil, fmt.Errorf("cannot read the ledger: %w", cmp.Or(errors.Join(failures...), notListed))
}

// listReplicas returns the daemon's own address if it is a replica, and its repository if it is a CA.
func (e *Endpoint) listReplicas(ctx context.Context) ([]string, error) {
	_, err := e.resolveIdentity(ctx)
	switch e.GetIdentity().Role {
	case identity.RoleRepo:
		return []string{e.Address}, nil
	case identity.RoleCA:
		status, err := e.fetchLease(ctx)
		return status.Repository, err
	}
	return nil, err
}

// RecordEmergencies appends emergencies, which a CA of member has accepted, to the ledger, where any successor of that CA finds them.
// It returns the IDs of those that the ledger has. Each request is a commit on the member's log, with which the CA's own commit
// conflicts, so one request takes as many as fit.
func (f *Fleet) RecordEmergencies(ctx context.Context, member uint32, emergencies []api.Rollover) (recordedIDs []string) {
	for batch := range slices.Chunk(emergencies, api.MaxLedgerAppendCount/2) {
		ids, _ := callRepository(ctx, f, func(client *publication.Client) ([]string, error) { // The caller repeats the others.
			return appendEmergencies(ctx, client, member, batch)
		})
		recordedIDs = append(recordedIDs, ids...)
	}
	return recordedIDs
}

func appendEmergencies(ctx context.Context, client *publication.Client, member uint32, emergencies []api.Rollover) ([]string, error) {
	earliest := slices.MinFunc(emergencies, func(left, right api.Rollover) int { return left.RequestedAt.Compare(right.RequestedAt) })
	summary, err := client.ReadLedgerSummary(ctx, ledger.SummaryQuery{Member: member, From: earliest.RequestedAt})
	if err != nil {
		return nil, err
	}
	var entries []ledger.Entry
	var entryIDs []string // the emergency of each element of entries
	for _, emergency := range emergencies {
		key, err := findUsableKey(summary, emergency.Router, emergency.OldSKI)
		if err != nil {
			continue
		}
		emergency.OldSKI = key.SKI
		request, _ := rollover.DescribeEmergency(emergency, key.ASN)
		request.Member = member
		entries, entryIDs = append(entries, request), append(entryIDs, emergency.ID)
		if emergency.Quarantine {
			quarantine := rollover.DescribeQuarantine(emergency)
			quarantine.Member = member
			entries, entryIDs = append(entries, quarantine), append(entryIDs, emergency.ID)
		}
	}
	if len(entries) == 0 {
		return nil, nil
	}
	result, err := client.AppendEntries(ctx, entries...)
	if err != nil {
		return nil, err
	}
	isRefused := map[string]bool{}
	for index, id := range entryIDs {
		isRefused[id] = isRefused[id] || result.Refusals[index] != nil
	}
	return slices.DeleteFunc(slices.Compact(entryIDs), func(id string) bool { return isRefused[id] }), nil
}

// findUsableKey returns the key acceptedSKI if the ledger has it as an unrevoked successor of the router's active key, or else the latter.
func findUsableKey(summary ledger.Summary, routerName string, acceptedSKI model.SKI) (ledger.Key, error) {
	for _, router := range summary.Routers {
		if router.Name != routerName || router.Quarantine.IsSet() {
			continue
		}
		findKey := func(ski model.SKI) int {
			return slices.IndexFunc(summary.Keys, func(key ledger.Key) bool { return key.SKI == ski })
		}
		active, accepted := findKey(router.ActiveSKI), findKey(acceptedSKI)
		switch {
		case active < 0:
		case accepted >= 0 && summary.Keys[accepted].Position > summary.Keys[active].Position && !summary.Keys[accepted].IsRevoked():
			return summary.Keys[accepted], nil
		case !summary.Keys[active].IsRevoked():
			return summary.Keys[active], nil
		}
	}
	return ledger.Key{}, fmt.Errorf("the ledger has no active key of router %q", routerName)
}
