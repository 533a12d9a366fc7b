package repo

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/repo/consensus"
	"pathseal.example/pathseal/internal/repo/revocations"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// alarmRevocationsUnsaved (critical) means that `revocations.log` cannot be written, so the replica acknowledges no revocation record.
// Action: Free space, or repair the disk.
const alarmRevocationsUnsaved = "repo_revocations_unsaved"

// openRevocations gives r its revocation records. disk is the replica's at its start.
func (r *replica) openRevocations(directory string, disk consensus.DiskState) error {
	store, err := revocations.OpenStore(directory, &r.state.Ledger, r.process.Logger)
	if err != nil {
		return err
	}
	snapshot := r.state
	r.replayStartState.Store(new(sync.OnceValues(func() (*state, error) { return replayCommands(snapshot, disk) })))
	r.revocations = revocations.NewServer(store, revocations.Options{
		Credentials: r.process.Credentials, Client: r.transport.client, Timeout: 3 * r.electionTimeout,
		ListPeers: r.listPeers, GetPosition: r.getServedPosition, IsIntact: r.hasIntactRecords,
		GetState:        func() *revocations.State { return r.getLatestState().describeForRevocations() },
		GetRetiredNames: func() []string { return r.view.Load().state.RetiredNames },
		GetTime:         r.clock.GetTime,
		ImportRecords:   r.importRecords,
		ReportWrite: func(err error) {
			r.process.Alarms.Set(err != nil, alarmRevocationsUnsaved, daemon.SeverityCritical, fmt.Sprint(err))
		},
	})
	return nil
}

func (r *replica) getServedPosition() model.Position {
	if view := r.view.Load(); hasLeader(view) {
		return view.state.Position
	}
	return model.Position{}
}

// hasIntactRecords is false for a blank or copied disk, and while the holders return what a recovery has lost.
func (r *replica) hasIntactRecords() bool {
	return r.view.Load().status.Intact && !r.getLatestState().IsRepublishing
}

func (r *replica) listPeers() (peers []revocations.Peer) {
	for index, replica := range *r.transport.replicas.Load() {
		if uint64(index+1) != r.id {
			peers = append(peers, revocations.Peer{Name: replica.Name, Address: replica.Address})
		}
	}
	return peers
}

// getLatestState lets a replica that waits for a cold start, and has applied only its snapshot, tell whose a key is.
func (r *replica) getLatestState() *state {
	if replayStartState := r.replayStartState.Load(); replayStartState != nil && !hasLeader(r.view.Load()) {
		if replayed, err := (*replayStartState)(); err == nil {
			return replayed
		}
	}
	return r.view.Load().state
}

func (s *state) describeForRevocations() *revocations.State {
	return &revocations.State{Epoch: s.Position.Epoch, Ledger: &s.Ledger, FindPublicKey: s.findPublicKey, IsAdmitting: s.hasAuthorityLogs()}
}

func (s *state) findPublicKey(member uint32, ski model.SKI) (point [65]byte) {
	uri := publication.FormatPointURI(s.RsyncHost, member) + rpki.FormatFileName(ski, rpki.CertificateExtension)
	certificate, err := rpki.ParseCertificate(s.getPublisher(member).Objects[uri])
	if err == nil && certificate.IsRouter && certificate.SKI == ski && len(certificate.RawSubjectPublicKeyInfo) == rpki.RouterSPKILength {
		point = [65]byte(certificate.RawSubjectPublicKeyInfo[rpki.RouterSPKILength-len(point):])
	}
	return point
}

// getRevocations returns the records, which include every revocation in current.
func (r *replica) getRevocations(current *state) *revocation.Log {
	return r.revocations.DeriveRecords(current.describeForRevocations())
}

// deriveRevocations passes each committed revocation to the caches.
func (r *replica) deriveRevocations(ctx context.Context) error {
	for {
		view := r.view.Load()
		r.getRevocations(view.state)
		if hasLeader(view) {
			r.replayStartState.Store(nil)
		}
		select {
		case <-view.replaced:
		case <-ctx.Done():
			return nil
		}
	}
}

// importRecords appends the entries for those of records that the ledger lacks.
func (r *replica) importRecords(ctx context.Context, records []*revocation.Record) error {
	ctx, cancel := context.WithTimeout(ctx, 2*r.electionTimeout)
	defer cancel()
	_, err := r.commitCommand(ctx, func(current *state) (*command, error) {
		entries := revocations.ListMissingEntries(&current.Ledger, records, r.clock.GetTime())
		if len(entries) == 0 {
			return nil, nil
		}
		return &command{Lease: current.getPublisher(0).Lease.ID, Ledger: current.newLedgerCommand(entries)}, nil
	})
	return err
}

// runRevocationImport has the leader import each record that has been missing from the ledger for an election timeout,
// which leaves a CA time to commit its own entry. After a recovery the CAs first restore theirs.
func (r *replica) runRevocationImport(ctx context.Context) error {
	var importedLog *revocation.Log
	var importedPosition uint64
	for log := r.revocations.GetLog(); clock.Sleep(ctx, r.electionTimeout); log = r.revocations.GetLog() {
		view := r.view.Load()
		position := view.state.Ledger.GetPosition()
		if view.leaderID != r.id || !view.state.hasLedger() || view.state.IsRepublishing || log == importedLog && position == importedPosition {
			continue
		}
		if r.importRecords(ctx, log.Set) == nil {
			importedLog, importedPosition = log, position
		}
	}
	return nil
}

// readLedgerAndRecords is readLedger for a ledger that has every requested revocation which this replica has stored.
func (r *replica) readLedgerAndRecords(ctx context.Context) (*state, revocation.Set, error) {
	current, err := r.readLedger(ctx)
	if err != nil {
		return nil, nil, err
	}
	records := r.getRevocations(current).Set
	requested := slices.DeleteFunc(slices.Clone(records), func(record *revocation.Record) bool { return record.Justification == nil })
	if len(revocations.ListMissingEntries(&current.Ledger, requested, r.clock.GetTime())) == 0 {
		return current, records, nil
	}
	if err := r.importRecords(ctx, requested); err != nil {
		return nil, nil, err
	}
	return r.view.Load().state, records, nil
}
