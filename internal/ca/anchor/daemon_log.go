package anchor

import (
	"context"
	"crypto"
	"errors"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (a *anchorDaemon) openLog() (*federationLog, error) {
	return logclient.Open(logclient.Options[federation.State]{
		Fold: federation.Fold{}, Repository: a.Repository, Cycle: model.Cycle(a.Settings.Cycle), Directory: string(a.directory),
		GetSigner: a.getLogSigner, Secret: ca.LoadLogSecret(a.Settings.KeyFile.String()), Logger: a.Daemon.Logger,
		IsTrustedKey: func(ski model.SKI) bool {
			successions, _ := a.directory.loadSuccessions() // synchronizeTrust stores them, and reports an invalid file.
			// a.keys has the key of the start, which a rollover may have replaced since.
			return a.IsOwnKey(ski) || ski != a.keys.stored.Certificate.SKI && a.keys.isOwnKey(ski, successions)
		},
		HasLease:    func() bool { return a.Lease.GetStatus().State == api.LeaseActive },
		ObserveSave: a.ObserveFederationLogSave,
	})
}

func (a *anchorDaemon) getLogSigner() crypto.Signer {
	if issuer, err := a.GetCertifiedIssuer(); err == nil {
		return issuer.Key
	}
	return a.keys.stored.Key // The repository refuses it, and ca_key_unavailable says why.
}

func (a *anchorDaemon) getClock() federation.Clock {
	offset := a.Ledger.GetView().ClockOffset
	return federation.Clock{Now: time.Now().Add(offset), Offset: offset}
}

// precedesLog reports whether err only says that the replicas have not started the logs, and this host has never seen the federation's.
func (a *anchorDaemon) precedesLog(err error) bool {
	return errors.Is(err, publication.ErrNoLogs) && a.log.GetView().Revision == 0
}

// getState returns the log's state, or else the provisional one, or else the empty one.
func (a *anchorDaemon) getState() federation.State {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	view := a.log.GetView()
	if view.Revision == 0 && a.provisional != nil {
		return *a.provisional
	}
	return view.State
}

func (a *anchorDaemon) setProvisional(state federation.State) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.provisional = &state
}

// prepareSeed makes what the repository has the provisional state. It requires reconcileMutex.
func (a *anchorDaemon) prepareSeed(readBack publisher.ReadBack, record anchorRecord, tlsUpdate []byte) {
	history, _ := loadVersionedJSON[releasedKeyHistory](a.directory.joinPath(keyHistoryFileName)) // readOutbox reports an invalid file.
	in := seedInputs{
		readBack: readBack, record: record, ledger: a.Ledger.GetView().State, tlsKeys: slices.Concat(record.TLSKeys, history.TLSKeys),
		tlsRevocations: identity.ParseMemberRevocations(tlsUpdate), now: a.getClock().Now,
	}
	in.rollovers, _ = a.verifyRollovers() // publishState reports an invalid one.
	if root, err := identity.LoadAuthority(a.getAuthorityDirectory()); err == nil {
		for _, keys := range []map[uint32][][]byte{root.ListMemberKeys(), root.ListRevokedMemberKeys()} {
			for asn, digests := range keys {
				for _, digest := range digests {
					in.tlsKeys = append(in.tlsKeys, releasedTLSKey{asn, digest})
				}
			}
		}
	}
	a.setProvisional(buildSeed(in))
}

// commitSeed starts the log with the provisional state, once the repository allows it.
func (a *anchorDaemon) commitSeed(ctx context.Context) error {
	a.provisionalMutex.Lock()
	defer a.provisionalMutex.Unlock()
	_, err := a.log.Commit(ctx, func(view logclient.View[federation.State]) (change logclient.Change[federation.State], _ error) {
		if view.Revision == 0 {
			change.Seed = a.provisional
		}
		return change, nil
	})
	if a.precedesLog(err) {
		return nil
	}
	return err
}

// commitEvents is a commitFunc. Before the log has started, only the ledger and the provisional state get the events.
func (a *anchorDaemon) commitEvents(ctx context.Context, decide decideFunc) (federation.State, error) {
	a.provisionalMutex.Lock()
	if a.log.GetView().Revision > 0 || a.provisional == nil {
		a.provisionalMutex.Unlock()
		return commitToLog(ctx, a.log, decide)
	}
	defer a.provisionalMutex.Unlock()
	events := decide(*a.provisional)
	for _, event := range events {
		if !slices.Contains(ledger.FederationKinds, event.Kind) {
			continue
		}
		var err error
		if event.Basis, err = a.Repository.ReadLedgerPosition(ctx); err != nil {
			return *a.provisional, err
		}
		if err := a.Repository.AppendEntry(ctx, event.Entry); err != nil {
			return *a.provisional, err
		}
	}
	a.setProvisional(a.provisional.ApplyEvents(events...))
	return *a.provisional, nil
}
