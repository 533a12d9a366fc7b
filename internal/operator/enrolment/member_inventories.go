package enrolment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// inventoryTimeout limits the wait for a member's CA to enter the certificates from `tls issue` in its log.
	inventoryTimeout      = 10 * time.Second
	inventoryPollInterval = 500 * time.Millisecond
	maxParallelLogReads   = 16
)

// listPreviousRootLeaves returns the renewed members' holders that, by their logs, have credentials only from the root that is being
// replaced. A member without a log, whose CA is of release 0.3.0 or has never run, stands for its unknown holders.
// Unless members or clients remain too, it waits up to timeout for the result to become empty.
func (f *Federation) listPreviousRootLeaves(
	ctx context.Context, clients []identity.CertificateRecord, timeout time.Duration,
) ([]string, error) {
	root, err := identity.LoadAuthority(f.directory)
	if err != nil || !root.IsReplacingRoot() || f.repository == nil {
		return nil, err
	}
	remaining := f.listPreviousRootHolders(root, clients)
	if len(remaining) > 0 {
		timeout = 0
	}
	deadline := time.Now().Add(timeout)
	ctx, cancel := context.WithTimeout(ctx, timeout+commitTimeout)
	defer cancel()
	projection, _ := f.anchor.ProjectState() // The trust anchor replaces an unreadable copy.
	asns := slices.DeleteFunc(projection.ListASNs(), func(asn uint32) bool {
		return !projection.Members[asn].IsCertified() || slices.Contains(remaining, fmt.Sprint("as", asn))
	})
	if len(asns) == 0 {
		return nil, nil
	}
	isRevoked, err := f.readLeafRevocations(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the members' TLS revocations: %w", err)
	}
	holders := make([][]string, len(asns))
	var reads errgroup.Group
	reads.SetLimit(maxParallelLogReads)
	for index, asn := range asns {
		reads.Go(func() error {
			return f.pollInventory(ctx, authority.ID{ASN: asn, Enrolment: projection.Members[asn].Enrolment.SKI},
				func(inventory identity.Inventory, hasLog bool) bool {
					holders[index] = nil
					if !hasLog {
						holders[index] = []string{fmt.Sprintf("as%d (its CA lists no credentials: start or upgrade it)", asn)}
					}
					for _, holder := range root.ListPreviousRootLeaves(inventory, isRevoked) {
						holders[index] = append(holders[index], holder.String())
					}
					return len(holders[index]) == 0 || !time.Now().Before(deadline)
				})
		})
	}
	err = reads.Wait()
	return slices.Concat(holders...), err
}

// readLeafRevocations returns a function that reports whether the repository has a revocation of a record's certificate.
func (f *Federation) readLeafRevocations(ctx context.Context) (func(identity.CertificateRecord) bool, error) {
	trust, err := f.repository.ReadTrust(ctx)
	if err != nil {
		return nil, err
	}
	revocations, err := identity.ListRevocations(trust.TLSUpdate)
	issuedUntil := map[string]time.Time{}
	for _, revocation := range revocations {
		issuedUntil[revocation.Subject] = clock.SelectLater(issuedUntil[revocation.Subject], revocation.IssuedUntil)
	}
	return func(record identity.CertificateRecord) bool {
		return !issuedUntil[record.Identity.String()].Before(record.IssuedAt)
	}, err
}

// pollInventory passes the inventory in the member's log id to isDone until that returns true.
func (f *Federation) pollInventory(ctx context.Context, id authority.ID, isDone func(_ identity.Inventory, hasLog bool) bool) error {
	log, err := logclient.Open(logclient.Options[memberlog.State]{
		ID: id, Fold: memberlog.Fold{}, Repository: f.repository,
		IsTrustedKey: func(model.SKI) bool { return true }, // The repository has verified the signers, and nothing is certified from this.
	})
	for err == nil {
		var view logclient.View[memberlog.State]
		view, err = log.Synchronize(ctx)
		if errors.Is(err, publication.ErrNoLogs) {
			err = nil
		}
		if err == nil && isDone(view.State.TLSCertificates, view.Revision > 0) {
			return nil
		} else if err == nil && !clock.Sleep(ctx, inventoryPollInterval) {
			err = ctx.Err()
		}
	}
	return fmt.Errorf("read the certificates in the log of AS%d: %w", id.ASN, err)
}
