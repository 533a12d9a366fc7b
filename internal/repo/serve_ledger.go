package repo

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/revocations"
)

// maxLedgerQueryBytes limits the JSON of a ledger.SummaryQuery.
const maxLedgerQueryBytes = 4 << 10

func (s *writeServer) registerLedgerRoutes(mux *httpapi.Mux) {
	r := s.replica
	rule := httpapi.AllowAnyNetwork(identity.RoleCA, identity.RoleOperator, identity.RoleViewer)
	httpapi.HandleJSON(mux, "POST "+api.PathLedgerAppend, httpapi.AllowAnyNetwork(identity.RoleCA, identity.RoleOperator), s.appendEntries)
	httpapi.HandleJSON(mux, "POST "+api.PathLedgerPush, httpapi.AllowAnyNetwork(identity.RoleCA), s.pushEntries)
	httpapi.HandleJSON(mux, "POST "+api.PathLedgerEntries, rule, r.readLedgerPage)
	mux.Handle("POST "+api.PathLedgerSummary, rule, errorHandler(r.serveLedgerSummary))
	httpapi.HandleQuery(mux, "GET "+api.PathLedgerKeys+"{prefix...}", rule, r.findLedgerKeys)
	r.registerOrderRoutes(mux, rule)
}

func getLedgerWriter(request *http.Request) ledger.Writer {
	caller := httpapi.GetCaller(request)
	return ledger.Writer{Identity: caller.String(), Member: caller.ASN, IsCA: caller.Role == identity.RoleCA}
}

// appendEntries fences a CA by its lease. An operator needs none, so a request does not depend on a CA.
// Nor does an order, because a trust anchor that starts without its key store cannot acquire the lease.
func (s *writeServer) appendEntries(request *http.Request, input api.LedgerAppend) (result api.LedgerResult, err error) {
	if err := checkEntryCount(input); err != nil {
		return result, err
	}
	writer := getLedgerWriter(request)
	isOrder := slices.ContainsFunc(input.Entries, func(entry ledger.Entry) bool { return entry.Kind == ledger.KindReplacementOrdered })
	if isOrder && (!writer.IsCA || writer.Member != 0 || len(input.Entries) > 1) {
		return result, httpapi.Errorf(http.StatusForbidden, "only the trust anchor may append an entry of kind %s, and only alone",
			ledger.KindReplacementOrdered)
	}
	buildCommand := func(current *state) (*command, error) {
		if !current.hasLedger() {
			return nil, errNoLedger
		} else if isOrder && !current.hasAuthorityLogs() {
			return nil, errNoLogs
		}
		if err := current.checkMayAppend(writer.Member); err != nil {
			return nil, err
		}
		issuers, err := s.validator.getIssuers(current)
		if err != nil {
			return nil, err
		}
		var admitted *ledgerCommand
		admitted, result.Refusals = current.admitSignedEntries(writer, s.replica.clock.GetTime(), issuers, input.Entries)
		if admitted == nil {
			return nil, nil
		}
		proposal := &command{ASN: writer.Member, Lease: current.getPublisher(writer.Member).Lease.ID, Ledger: admitted}
		if !writer.IsCA {
			err = current.addOperatorCommit(proposal, writer.Identity, s.replica.process.Credentials, s.replica.clock.GetTime())
		}
		return proposal, err
	}
	var committed *state
	if writer.IsCA && !isOrder {
		committed, err = s.replica.commitLeased(request, buildCommand)
	} else {
		committed, err = s.replica.commitCommand(request.Context(), buildCommand)
	}
	if err == nil {
		result.Position = committed.Ledger.GetPosition()
	}
	return result, err
}

func (s *state) checkMayAppend(asn uint32) error {
	if asn != 0 && s.getPublisher(asn).Membership == membershipUnknown {
		return httpapi.Errorf(http.StatusTooEarly, "the trust anchor has not published a certificate for AS%d", asn)
	}
	return s.checkNotRevoked(asn)
}

// admitSignedEntries is admitEntries, but refuses a revocation that other nodes would not apply.
func (s *state) admitSignedEntries(
	writer ledger.Writer, now time.Time, issuers issuerIndex, entries []ledger.Entry,
) (*ledgerCommand, []*ledger.Refusal) {
	refusals := make([]*ledger.Refusal, len(entries))
	var verified []ledger.Entry
	for index, entry := range entries {
		if err := s.checkSignature(entry); err != nil {
			refusals[index] = &ledger.Refusal{Code: ledger.CodeForbidden, Text: err.Error()}
			continue
		}
		if refusals[index] = s.checkExemption(entry); refusals[index] != nil {
			continue
		}
		entry.ASN = s.selectEntryASN(issuers, entry.Member, model.KeyID{ASN: entry.ASN, SKI: entry.SKI})
		verified = append(verified, entry)
	}
	admitted, verifiedRefusals := s.admitEntries(writer, now, verified...)
	for index := range refusals {
		if refusals[index] == nil {
			refusals[index] = verifiedRefusals[0]
			verifiedRefusals = verifiedRefusals[1:]
		}
	}
	return admitted, refusals
}

func (s *state) checkSignature(entry ledger.Entry) error {
	switch {
	case isTLSRevocation(entry):
		return fmt.Errorf("an entry of kind %s is recorded only with its signed CRL, through %s", entry.Kind, api.PathTrust)
	case entry.Kind == ledger.KindKeyRevokedByFederation:
		return ledger.KeyRevocation{KeyID: model.KeyID{SKI: entry.SKI}, Signature: entry.Proof}.Verify(s.listAnchorCertificates()...)
	}
	return nil
}

// listAnchorCertificates returns the certificate of every key that the trust anchor has had.
func (s *state) listAnchorCertificates() (certificates []*x509.Certificate) {
	encoded := [][]byte{s.TrustAnchor}
	for _, succession := range s.Trust.Successions {
		encoded = append(encoded, succession.Next)
	}
	for _, der := range encoded {
		if certificate, err := x509.ParseCertificate(der); err == nil {
			certificates = append(certificates, certificate)
		}
	}
	return certificates
}

// readLedger is readConfirmed for a repository that has a ledger.
func (r *replica) readLedger(ctx context.Context) (*state, error) {
	return requireLedger(r.readConfirmed(ctx))
}

func requireLedger(view *replicaView, err error) (*state, error) {
	if err != nil {
		return nil, err
	}
	if !view.state.hasLedger() {
		return nil, errNoLedger
	}
	return view.state, nil
}

// selectMember returns the member filter of a read: the federation may choose any, and a member reads about itself.
func selectMember(request *http.Request, requested uint32) (uint32, error) {
	caller := httpapi.GetCaller(request)
	if caller.IsFederation() {
		return requested, nil
	}
	if requested != 0 && requested != caller.ASN {
		return 0, httpapi.Errorf(http.StatusForbidden, "AS%d may not read the ledger entries of AS%d", caller.ASN, requested)
	}
	return caller.ASN, nil
}

func (r *replica) readLedgerPage(request *http.Request, read api.LedgerRead) (page api.LedgerPage, err error) {
	read.Member, err = selectMember(request, read.Member)
	if err != nil {
		return page, err
	}
	if caller := httpapi.GetCaller(request); caller.Role == identity.RoleCA {
		defer r.presence.trackRead(request.Context(), caller.ASN)()
	}
	unread := read.Query
	poll := longPoll{wait: convertSeconds(read.WaitSeconds), hasNews: func(current *state) bool {
		entries, next := current.Ledger.ListEntries(unread, 1)
		unread.After = max(unread.After, next)
		return len(entries) > 0 || !current.hasLedger() || current.Position.Epoch != read.Epoch
	}}
	if read.Member != 0 {
		poll.member = &read.Member
	}
	current, err := requireLedger(r.readLaterState(request.Context(), read.Epoch, poll))
	if errors.Is(err, errNoLedger) && read.Epoch != 0 {
		r.isUpgradeLost.Store(true)
	}
	if err != nil {
		return page, err
	}
	page = api.LedgerPage{Epoch: current.Position.Epoch, Position: current.Ledger.GetPosition(), Time: r.clock.GetTime()}
	page.Entries, page.Next = current.Ledger.ListEntries(read.Query, min(max(read.Limit, 0), api.MaxLedgerPageLength))
	return page, nil
}

// serveLedgerSummary answers with gob, because JSON would take most of a report's time.
func (r *replica) serveLedgerSummary(writer http.ResponseWriter, request *http.Request) error {
	var query ledger.SummaryQuery
	err := httpapi.ReadJSON(request, maxLedgerQueryBytes, &query)
	if err != nil {
		return err
	}
	query.Member, err = selectMember(request, query.Member)
	if err != nil {
		return err
	}
	current, records, err := r.readLedgerAndRecords(request.Context())
	if err != nil {
		return err
	}
	summary := current.Ledger.BuildSummary(query, r.clock.GetTime())
	revocations.ApplyRecords(summary.Keys, records)
	summary.SuspectedCAKeys = current.Trust.listSuspectedCAKeys(summary.Members)
	var content bytes.Buffer
	err = gob.NewEncoder(&content).Encode(summary)
	if err == nil {
		writeContent(deadlineRenewingWriter{writer}, "application/octet-stream", content.Bytes())
	}
	return err
}

func (r *replica) findLedgerKeys(request *http.Request) ([]ledger.Key, error) {
	prefix := []byte(strings.ToLower(request.PathValue("prefix")))
	if len(prefix) == 0 || len(prefix) > 2*len(model.SKI{}) || len(bytes.Trim(prefix, "0123456789abcdef")) > 0 {
		return nil, httpapi.Errorf(http.StatusBadRequest, "%.64q is not 1 to %d hexadecimal digits of an SKI", prefix, 2*len(model.SKI{}))
	}
	current, records, err := r.readLedgerAndRecords(request.Context())
	if err != nil {
		return nil, err
	}
	var digits []byte
	keys := current.Ledger.ListKeysBySKI(func(ski model.SKI) bool {
		digits = hex.AppendEncode(digits[:0], ski[:(len(prefix)+1)/2])
		return bytes.HasPrefix(digits, prefix)
	})
	keys = keys[:min(len(keys), api.MaxLedgerMatchCount)]
	revocations.ApplyRecords(keys, records)
	caller := httpapi.GetCaller(request)
	for index, key := range keys {
		if !caller.IsFederation() && caller.ASN != key.Member {
			keys[index].Revocation = ledger.Decision{Position: key.Revocation.Position, At: key.Revocation.At}
		}
	}
	return keys, nil
}
