package repo

import (
	"context"
	"encoding/binary"
	"hash/fnv"
	"net/http"
	"strings"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// maxWatchedEntryCount is the number of unread ledger entries from which every member counts as changed.
	maxWatchedEntryCount = 16384
	// signatureTailBytes is how much of the end of a certificate, which is its signature, enters a member's version.
	signatureTailBytes = 16
)

var allowHosting = httpapi.AllowFederation(identity.RoleHostedCA)

// serveHostingLease grants the lease that selects the active hosting process. It fences no write: each member's lease does.
func (s *writeServer) serveHostingLease(ctx context.Context, input api.LeaseRequest) (api.LeaseResponse, error) {
	result, err := s.replica.commitCommand(ctx, func(current *state) (*command, error) {
		if !current.hasHostingFormat() {
			return nil, httpapi.Errorf(http.StatusNotImplemented, "hosted CAs start once every replica runs this release")
		}
		if next := current.HostingLease.computeSuccessor(input, current.Position.Epoch); next != current.HostingLease {
			return &command{HostingLeaseChange: &leaseCommand{current.HostingLease, next}}, nil
		}
		return nil, nil
	})
	if err != nil {
		return api.LeaseResponse{}, err
	}
	return s.replica.describeLease(result, identity.FederationASN, result.HostingLease, input), nil
}

// inheritsLease reports whether request is from the active hosting process, and a hosting process holds stored.
func (s *state) inheritsLease(stored leaseState, request api.LeaseRequest) bool {
	return request.HostingLease != api.LeaseID{} && request.HostingLease == s.HostingLease.ID &&
		strings.HasPrefix(stored.Holder, api.HostedHolderPrefix)
}

// watchMembers returns once something has changed that the CA of a watched member would read.
func (s *writeServer) watchMembers(request *http.Request, watch api.MemberWatch) (api.MemberChanges, error) {
	for asn := range watch.Versions.IterateVersions() {
		defer s.replica.presence.trackRead(request.Context(), asn)()
	}
	poll := longPoll{wait: convertSeconds(watch.WaitSeconds), watchOther: s.renewals.WatchSubmissions}
	poll.hasNews = func(current *state) bool {
		changes, err := s.listMemberChanges(current, watch)
		// A standby watches no member, but states the ledger's position to operators.
		isLedgerNews := len(watch.Versions) == 0 && changes.LedgerPosition != watch.LedgerPosition
		watch.LedgerPosition = selectReadPosition(watch, changes)
		return err != nil || len(changes.Versions) > 0 || isLedgerNews ||
			changes.TrustHash != watch.TrustHash || changes.HostingLease != watch.HostingLease
	}
	view, err := s.replica.readAfterLongPoll(request.Context(), poll)
	if err != nil {
		return api.MemberChanges{}, err
	}
	return s.listMemberChanges(view.state, watch)
}

// selectReadPosition skips the ledger entries that concern no watched member.
func selectReadPosition(watch api.MemberWatch, changes api.MemberChanges) uint64 {
	if len(changes.Versions) > 0 {
		return watch.LedgerPosition
	}
	return changes.LedgerPosition
}

func (s *writeServer) listMemberChanges(current *state, watch api.MemberWatch) (api.MemberChanges, error) {
	issuers, err := s.validator.getLogIssuers(current)
	if err != nil {
		return api.MemberChanges{LedgerPosition: watch.LedgerPosition}, err
	}
	changes := api.MemberChanges{
		LedgerPosition: current.Ledger.GetPosition(), TrustHash: current.Trust.formatHash(), HostingLease: current.HostingLease.ID,
		Time: s.replica.clock.GetTime(),
	}
	isNamed := map[uint32]bool{}
	affectsAll := changes.LedgerPosition < watch.LedgerPosition || changes.LedgerPosition-watch.LedgerPosition > maxWatchedEntryCount
	if !affectsAll && len(watch.Versions) > 0 {
		entries, _ := current.Ledger.ListEntries(ledger.Query{After: watch.LedgerPosition}, maxWatchedEntryCount)
		for _, entry := range entries {
			isNamed[entry.Member] = true
			for _, asn := range entry.Members {
				isNamed[asn] = true
			}
			affectsAll = affectsAll || entry.Kind == ledger.KindReplacementOrdered && len(entry.Members) == 0
		}
	}
	removals, hash := current.listRemovals(issuers), fnv.New32a()
	var input []byte
	for asn, known := range watch.Versions.IterateVersions() {
		input = append(current.appendMemberState(input[:0], asn), removals[asn].NextSerial...)
		for _, certificate := range listRawCertificates(issuers[asn]) {
			input = append(input, certificate[max(0, len(certificate)-signatureTailBytes):]...)
		}
		input = binary.AppendVarint(input, s.renewals.GetLatestSubmission(asn).UnixMilli()) // The CA's lease request then finds the queue.
		hash.Reset()
		_, _ = hash.Write(input) // Writing to a hash cannot fail.
		chain := current.getPublisher(asn).Log.Chain
		head := chain.GetHash()
		logVersion := binary.BigEndian.Uint32(head[:]) + 2*uint32(len(chain.Forked))
		if version := uint64(hash.Sum32())<<32 | uint64(logVersion|1); version != known || affectsAll || isNamed[asn] {
			changes.Versions = changes.Versions.AppendVersion(asn, version)
		}
	}
	return changes, nil
}

// appendMemberState appends the epoch, and the versions of the lease and the CA key rollover of member asn.
func (s *state) appendMemberState(content []byte, asn uint32) []byte {
	owner := s.getPublisher(asn)
	for _, number := range [...]uint64{s.Position.Epoch, owner.Lease.Token, owner.Lease.Version, s.Trust.Rollovers[asn].Version} {
		content = binary.AppendUvarint(content, number)
	}
	if owner.Lease.IsContested {
		content = append(content, 0)
	}
	return append(content, byte(owner.Membership))
}
