package repo

import (
	"cmp"
	"crypto/x509"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const maxHolderBytes = 512

// leaseState is the replicated lease of one network. It holds no time: a contender measures on its
// own clock how long Version stays the same, and fencing makes a wrong measurement harmless.
type leaseState struct {
	ID, Predecessor api.LeaseID
	Token           uint64
	Holder          string
	Version         uint64
	// IsContested means that another process has asked since the last renewal. Only such a renewal is logged.
	IsContested bool
	// FirstUnmerged is the lowest lease of an earlier epoch whose writes `repo recover` may have lost, or zero.
	FirstUnmerged api.LeaseID
}

// leaseCommand is a compare-and-swap.
type leaseCommand struct{ Expected, Next leaseState }

// computeSuccessor returns the lease that follows request.
func (l leaseState) computeSuccessor(request api.LeaseRequest, epoch uint64) leaseState {
	firstUnmerged := l.FirstUnmerged
	if l.ID.Epoch < epoch {
		firstUnmerged = cmp.Or(firstUnmerged, l.ID)
	}
	// A CA of v0.3.0 can restore what a recovery has lost only under the lease, so the last holder takes it when it returns.
	hasLostWrites := !request.ReadsLogs && firstUnmerged != api.LeaseID{} &&
		request.Previous.Epoch < epoch && request.Previous.Compare(firstUnmerged) >= 0
	switch isHolder := request.Token == l.Token; {
	case isHolder && l.ID.Epoch == epoch:
		if l.IsContested {
			l.IsContested = false
			l.Version++
		}
	case isHolder || request.Previous.Compare(l.ID) >= 0 || request.ReplacedVersion == l.Version || hasLostWrites:
		if hasLostWrites {
			firstUnmerged = api.LeaseID{Epoch: request.Previous.Epoch, Counter: request.Previous.Counter + 1}
		}
		return leaseState{
			ID: api.LeaseID{Epoch: epoch, Counter: l.ID.Counter + 1}, Predecessor: l.ID,
			Token: request.Token, Holder: request.Holder, Version: l.Version + 1, FirstUnmerged: firstUnmerged,
		}
	case request.ReplacedVersion == 0: // A hosted holder renews at once, so a takeover that contests would never name the current version.
		l.IsContested = true
	}
	return l
}

// checkLeaseProof checks that the caller has the network's CA key, and not only TLS credentials.
func checkLeaseProof(current *state, asn uint32, certificates []*rpki.Certificate, request api.LeaseRequest) error {
	if asn != 0 && current.getPublisher(asn).Membership == membershipUnknown {
		return httpapi.Errorf(http.StatusTooEarly, "the trust anchor has not published a certificate for AS%d", asn)
	}
	if err := current.checkNotRevoked(asn); err != nil {
		return err
	}
	if !slices.ContainsFunc(certificates, func(certificate *rpki.Certificate) bool {
		return certificate.CheckSignature(x509.SHA256WithRSA, request.EncodeProofInput(), request.Proof) == nil
	}) {
		return httpapi.Errorf(http.StatusForbidden, "the trust anchor certifies another CA key for AS%d", asn)
	}
	return nil
}

func listRawCertificates(certificates []*rpki.Certificate) (raw [][]byte) {
	for _, certificate := range certificates {
		raw = append(raw, certificate.Raw)
	}
	slices.SortFunc(raw, slices.Compare)
	return raw
}

func (s *writeServer) serveLease(request *http.Request, input api.LeaseRequest) (response api.LeaseResponse, err error) {
	if input.Token == 0 || len(input.Holder) > maxHolderBytes || strings.ContainsFunc(input.Holder, unicode.IsControl) {
		return response, httpapi.Errorf(http.StatusBadRequest,
			"token must not be 0, and holder must be at most %d bytes without control characters", maxHolderBytes)
	}
	if httpapi.GetCaller(request).Role == identity.RoleHostedCA {
		return s.serveHostingLease(request.Context(), input)
	}
	asn := httpapi.GetCaller(request).ASN
	var certificatesHash string
	s.waitForFirstCertificate(request.Context(), asn)
	commit, applied := s.replica.commitCommand, s.replica.view.Load().state
	held := applied.getPublisher(asn).Lease
	if input.IsPeriodic && held.Token == input.Token && held.computeSuccessor(input, applied.Position.Epoch) == held {
		commit = s.replica.commitAfterSharedRead
	}
	result, err := commit(request.Context(), func(current *state) (*command, error) {
		issuers, err := s.validator.getIssuers(current)
		if err == nil {
			err = checkLeaseProof(current, asn, current.addRolloverKeys(asn, issuers[asn]), input)
		}
		if err == nil && !input.ReadsLogs && current.hasCurrentLog(asn) {
			err = httpapi.Errorf(http.StatusForbidden, "AS%d keeps its state in a log, which this CA's release cannot read; upgrade it", asn)
		}
		certificatesHash = publication.HashCertificates(listRawCertificates(issuers[asn]), current.listRemovals(issuers)[asn])
		stored, effective := current.getPublisher(asn).Lease, input
		if current.inheritsLease(stored, input) {
			effective.ReplacedVersion = stored.Version
		}
		if next := stored.computeSuccessor(effective, current.Position.Epoch); next != stored {
			return &command{ASN: asn, Lease: stored.ID, LeaseChange: &leaseCommand{stored, next}}, err
		}
		return nil, err
	})
	if err != nil {
		return response, err
	}
	response = s.replica.describeLease(result, asn, result.getPublisher(asn).Lease, input)
	response.CertificatesHash, response.HasRenewalRequests = certificatesHash, !s.renewals.GetLatestSubmission(asn).IsZero()
	if response.Granted {
		err = response.Lease.Sign(s.replica.process.Credentials)
	}
	return response, err
}

// describeLease returns the unsigned response to request.
func (r *replica) describeLease(s *state, asn uint32, stored leaseState, request api.LeaseRequest) api.LeaseResponse {
	return api.LeaseResponse{
		Granted: stored.Token == request.Token, Lease: api.Lease{ASN: asn, LeaseID: stored.ID, Holder: stored.Holder},
		Predecessor: stored.Predecessor, Version: stored.Version, TrustHash: s.Trust.formatHash(), ReplicaCount: len(s.ReplicaNames),
		SuccessorReplicas: r.listSuccessorReplicas(s),
		Epoch:             s.Position.Epoch,
	}
}

// commitLeased is commitCommand for a write of the calling CA, which must name the current lease.
// A network that has never acquired one writes without, as a standard RFC 8181 client does.
func (r *replica) commitLeased(request *http.Request, buildCommand func(*state) (*command, error)) (*state, error) {
	buildLeased, err := requireLease(request, buildCommand)
	if err != nil {
		return nil, err
	}
	return r.commitCommand(request.Context(), buildLeased)
}

// requireLease returns buildCommand with the precondition of commitLeased.
func requireLease(request *http.Request, buildCommand func(*state) (*command, error)) (func(*state) (*command, error), error) {
	var lease api.LeaseID
	if header := request.Header.Get(api.HeaderLease); header != "" {
		if err := json.Unmarshal([]byte(header), &lease); err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "header %s: %w", api.HeaderLease, err)
		}
	}
	asn := httpapi.GetCaller(request).ASN
	return func(current *state) (*command, error) {
		if stored := current.getPublisher(asn).Lease; stored.ID != lease {
			return nil, httpapi.Errorf(http.StatusConflict, "this CA is superseded: %s holds the lease of AS%d", stored.Holder, asn)
		}
		proposal, err := buildCommand(current)
		if proposal != nil {
			proposal.ASN, proposal.Lease = asn, lease
		}
		return proposal, err
	}, nil
}

func checkRecordSize(record api.MemberRecord) error {
	if len(record.Content) > publication.MaxRecordBytes {
		return httpapi.Errorf(http.StatusRequestEntityTooLarge, "record has %d bytes; the limit is %d",
			len(record.Content), publication.MaxRecordBytes)
	}
	return nil
}

func (s *writeServer) putRecord(request *http.Request, record api.MemberRecord) (struct{}, error) {
	if err := checkRecordSize(record); err != nil {
		return struct{}{}, err
	}
	asn := httpapi.GetCaller(request).ASN
	_, err := s.replica.commitLeased(request, func(current *state) (*command, error) {
		switch owner := current.getPublisher(asn); {
		case owner.Lease.Token == 0:
			return nil, httpapi.Errorf(http.StatusConflict, "writing the record of AS%d requires its lease", asn)
		case record.Sequence <= owner.Record.Sequence:
			return nil, nil
		}
		return &command{Record: &record}, current.checkNotRevoked(asn)
	})
	return struct{}{}, err
}
