package repo

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// maxListedASNCount exceeds the number of ASNs that the trust anchor certifies for one member.
const maxListedASNCount = 4096

// maxRolloverRecordBytes limits the JSON of an api.CARolloverRecord, which needs about 5 KiB.
const maxRolloverRecordBytes = 16 << 10

func (s *writeServer) registerTrustRoutes(mux *httpapi.Mux) {
	anyCA := httpapi.AllowAnyNetwork(identity.RoleCA)
	anchorOnly := httpapi.AllowFederation(identity.RoleCA)
	httpapi.HandleQuery(mux, "GET "+api.PathTrust, httpapi.AllowPublic, s.readTrust)
	httpapi.HandleJSON(mux, "PUT "+api.PathTrust, anyCA, s.addTrust)
	mux.Handle("GET "+api.PathSuccessorAnchors+"{name}", httpapi.AllowPublic, errorHandler(s.serveSuccessorAnchor))
	httpapi.HandleQuery(mux, "GET "+api.PathCAKeys, anyCA, s.readCAKeys)
	httpapi.HandleQuery(mux, "PUT "+api.PathCAKeys, anyCA, s.putRollover)
	httpapi.HandleQuery(mux, "GET "+api.PathPrefixRemovals, anchorOnly, s.listPreparedRemovals)
	httpapi.HandleQuery(mux, "GET "+api.PathMemberRollovers, anchorOnly, s.listMemberRollovers)
	s.registerAnchorRoutes(mux)
}

func (s *writeServer) readTrust(request *http.Request) (api.Trust, error) {
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return api.Trust{}, err
	}
	trust := view.state.Trust
	return api.Trust{
		Hash: trust.formatHash(), TrustAnchor: view.state.TrustAnchor, Successions: trust.Successions, TLSUpdate: trust.TLSUpdate,
	}, nil
}

// addTrust needs no lease: the input carries its own signatures and only accumulates. A trust
// anchor whose succession the repository has lost could not acquire the lease before this call.
func (s *writeServer) addTrust(request *http.Request, input api.Trust) (struct{}, error) {
	writer := getLedgerWriter(request)
	if writer.Member != 0 && len(input.Successions) > 0 {
		return struct{}{}, httpapi.Errorf(http.StatusForbidden, "only the trust anchor may add a key succession")
	}
	_, err := s.replica.commitCommand(request.Context(), func(current *state) (*command, error) {
		if writer.Member != 0 && !current.hasLedger() {
			return nil, errNoLedger // A replica of an earlier release would drop the member's CRL.
		}
		if err := current.checkMayAppend(writer.Member); err != nil {
			return nil, err
		}
		change := &command{ASN: writer.Member, Lease: current.getPublisher(writer.Member).Lease.ID}
		tlsUpdate, err := s.replica.process.Credentials.MergeTrustUpdates(current.Trust.TLSUpdate, input.TLSUpdate)
		if err == nil {
			change.Trust, err = current.buildTrustCommand(tlsUpdate, input.Successions)
		}
		if err == nil {
			change.Ledger, err = current.admitTLSRevocations(writer, s.replica.clock.GetTime(), tlsUpdate)
		}
		if err != nil {
			return nil, httpapi.Errorf(http.StatusBadRequest, "%w", err)
		} else if change.Trust == nil && change.Ledger == nil {
			return nil, nil
		}
		return change, nil
	})
	return struct{}{}, err
}

func (s *writeServer) serveSuccessorAnchor(writer http.ResponseWriter, request *http.Request) error {
	trust, err := s.readTrust(request)
	if err != nil {
		return err
	}
	for _, succession := range trust.Successions {
		next, err := rpki.ParseCertificate(succession.Next)
		if err == nil && rpki.FormatFileName(next.SKI, rpki.CertificateExtension) == request.PathValue("name") {
			writeContent(writer, "application/pkix-cert", succession.Next)
			return nil
		}
	}
	return httpapi.Errorf(http.StatusNotFound, "the trust anchor has no certificate %.100q", request.PathValue("name"))
}

func (s *writeServer) readCAKeys(request *http.Request) (api.CAKeys, error) {
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return api.CAKeys{}, err
	}
	current := view.state
	asn := httpapi.GetCaller(request).ASN
	issuers, err := s.validator.getIssuers(current)
	keys := api.CAKeys{
		Position: current.Position, Rollover: normalizeRolloverTimes(current.Trust.Rollovers[asn]),
		Certificates: listRawCertificates(issuers[asn]), TrustHash: current.Trust.formatHash(),
	}
	for uri := range current.getPublisher(asn).Objects {
		if strings.HasSuffix(uri, rpki.ManifestExtension) {
			keys.ManifestCount++
		}
	}
	return keys, err
}

func (s *writeServer) putRollover(request *http.Request) (struct{}, error) {
	var record api.CARolloverRecord
	if err := httpapi.ReadJSON(request, maxRolloverRecordBytes, &record); err != nil {
		return struct{}{}, err
	}
	succession, err := rpki.Succession(record.Succession).Verify()
	if err != nil {
		return struct{}{}, httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	record = normalizeRolloverTimes(record)
	record.ASN = httpapi.GetCaller(request).ASN
	record.OldSKI = succession.Previous.SKI
	record.NewSKI = succession.Next.SKI
	_, err = s.replica.commitLeased(request, func(current *state) (*command, error) {
		issuers, err := s.validator.getIssuers(current)
		switch stored, certified := current.Trust.Rollovers[record.ASN], issuers[record.ASN]; {
		case err != nil:
			return nil, err
		case !hasKeyOf(certified, succession.Previous) && !hasKeyOf(certified, succession.Next):
			return nil, httpapi.Errorf(http.StatusForbidden, "the trust anchor does not certify key %s for AS%d", record.OldSKI, record.ASN)
		case record.Version > stored.Version:
			return &command{Trust: &trustCommand{Rollover: &record}}, nil
		case isSameRecord(record, normalizeRolloverTimes(stored)):
			return nil, nil
		default:
			return nil, httpapi.Errorf(http.StatusPreconditionFailed, "the CA key rollover of AS%d is already at version %d",
				record.ASN, stored.Version)
		}
	})
	return struct{}{}, err
}

func isSameRecord(x, y api.CARolloverRecord) bool {
	xText, xErr := json.Marshal(x)
	yText, yErr := json.Marshal(y)
	return xErr == nil && yErr == nil && string(xText) == string(yText)
}

func (s *writeServer) listMemberRollovers(request *http.Request) ([]api.CARolloverRecord, error) {
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return nil, err
	}
	records := []api.CARolloverRecord{}
	rollovers := view.state.Trust.Rollovers
	for _, asn := range slices.Sorted(maps.Keys(rollovers)) {
		if asn != 0 && rollovers[asn].IsInProgress() && view.state.checkNotRevoked(asn) == nil {
			records = append(records, normalizeRolloverTimes(rollovers[asn]))
		}
	}
	return records, nil
}

// followTrust applies the stored TLS update to the replica's own TLS endpoints, until ctx ends.
func (r *replica) followTrust(ctx context.Context) error {
	for applied := (trustState{}); ; {
		view, _ := r.waitForView(ctx, func(view *replicaView) bool { return view.state.Trust.Hash != applied.Hash })
		if ctx.Err() != nil {
			return ctx.Err()
		}
		applied = view.state.Trust
		if err := r.process.Credentials.ApplyTrustUpdate(applied.TLSUpdate); err != nil {
			r.process.Logger.Warn("TLS trust update failed", "error", err)
		}
	}
}

// listMemberASNs returns the ASNs that the trust anchor certifies for member.
func (s *writeServer) listMemberASNs(member uint32) (asns []uint32) {
	if member == 0 {
		return nil
	}
	issuers, _ := s.validator.getIssuers(s.replica.view.Load().state) // After an error a member holds only its own ASN.
	for _, certificate := range issuers[member] {
		asns = append(asns, certificate.Resources.ListASNs(maxListedASNCount)...)
	}
	return asns
}
