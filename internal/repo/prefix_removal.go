package repo

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"path"
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// listRemovals returns, by ASN, the prefix removals that the trust anchor has announced and not yet published.
func (s *state) listRemovals(issuers issuerIndex) map[uint32]api.PrefixRemoval {
	content := s.getPublisher(0).Record.Content
	if !bytes.Contains(content, []byte(`"removals"`)) {
		return nil // Each lease request would otherwise parse the record's entries for all members.
	}
	var record api.AnchorRecord
	if json.Unmarshal(content, &record) != nil || record.Version != api.AnchorRecordVersion {
		return nil
	}
	for asn, removal := range record.Removals {
		if !slices.ContainsFunc(issuers[asn], func(certificate *rpki.Certificate) bool {
			return certificate.SerialNumber.String() == removal.CurrentSerial
		}) {
			delete(record.Removals, asn)
		}
	}
	return record.Removals
}

// isSharedROA reports whether an object is a ROA with payloads that overlap removed and payloads that do not.
func isSharedROA(uri string, content []byte, removed rpki.Resources) bool {
	if !publication.IsROA(uri) {
		return false
	}
	roa, err := rpki.ParseROA(content)
	if err != nil || !removed.OverlapsAddresses(roa.Certificate.Resources) {
		return false
	}
	for _, payload := range roa.Payloads {
		if !removed.OverlapsPrefix(payload.GetPrefix()) {
			return true
		}
	}
	return false
}

// checkRemoval refuses a new shared ROA, which the trust anchor may already have found absent.
// A CA without a lease does not read announcements, and may publish its revocations together with its ROAs.
func (s *state) checkRemoval(asn uint32, issuers issuerIndex, changes []publication.Change) error {
	removal, isAnnounced := s.listRemovals(issuers)[asn]
	if !isAnnounced || s.getPublisher(asn).Lease.Token == 0 {
		return nil
	}
	removed := rpki.NewResources(nil, removal.Prefixes)
	for _, change := range changes {
		if isSharedROA(change.URI, change.Content, removed) {
			return newRefusal(publication.CodeConsistencyProblem,
				"%q combines a prefix that the trust anchor is removing with other prefixes", change.URI)
		}
	}
	return nil
}

// removalCheck identifies the inputs of one search for a member's shared ROAs.
type removalCheck struct {
	nextSerial string
	position   model.Position
}

func (s *writeServer) listPreparedRemovals(request *http.Request) ([]string, error) {
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return nil, err
	}
	issuers, err := s.validator.getIssuers(view.state)
	serials := []string{}
	for asn, removal := range view.state.listRemovals(issuers) {
		if !s.hasSharedROA(view.state, asn, removal) && s.confirmRemoval(request.Context(), asn, removal) {
			serials = append(serials, removal.NextSerial)
		}
	}
	slices.Sort(serials)
	return serials, err
}

// confirmRemoval reports whether the member has no shared ROA after a barrier. The next query repeats a failed commit.
func (s *writeServer) confirmRemoval(ctx context.Context, asn uint32, removal api.PrefixRemoval) bool {
	var check removalCheck
	result, err := s.replica.commitCommand(ctx, func(current *state) (*command, error) {
		check = removalCheck{removal.NextSerial, model.Position{Epoch: current.Position.Epoch}}
		if previous, _ := s.removalBarriers.Load(asn); previous == check {
			return nil, nil
		}
		return current.buildRemovalBarrier(asn), nil
	})
	if err != nil {
		return false
	}
	s.removalBarriers.Store(asn, check)
	return !s.hasSharedROA(result, asn, removal)
}

// buildRemovalBarrier returns a command that publishes the CRL of network asn again, unchanged, so that a publication
// that any replica has validated before the announcement must be validated again. It is nil if checkRemoval would not apply.
func (s *state) buildRemovalBarrier(asn uint32) *command {
	owner := s.getPublisher(asn)
	if owner.Lease.Token == 0 || owner.Membership == membershipRevoked {
		return nil
	}
	for uri, content := range owner.Objects {
		if path.Ext(uri) != rpki.CRLExtension {
			continue
		}
		repetition := &publicationCommand{LastSerial: owner.LastSerial, Changes: []publication.Change{{URI: uri, Content: content}}}
		barrier := &command{ASN: asn, Lease: owner.Lease.ID, Publication: repetition}
		if s.hasLedger() {
			barrier.Ledger = s.newLedgerCommand(nil, asn)
		}
		return barrier
	}
	return nil
}

func (s *writeServer) hasSharedROA(current *state, asn uint32, removal api.PrefixRemoval) bool {
	member := current.getPublisher(asn)
	check := removalCheck{removal.NextSerial, model.Position{Epoch: current.Position.Epoch, Serial: member.LastSerial}}
	if previous, _ := s.unpreparedRemovals.Load(asn); previous == check {
		return true
	}
	removed := rpki.NewResources(nil, removal.Prefixes)
	for uri, content := range member.Objects {
		if isSharedROA(uri, content, removed) {
			s.unpreparedRemovals.Store(asn, check)
			return true
		}
	}
	return false
}
