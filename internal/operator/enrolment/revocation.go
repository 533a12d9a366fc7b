package enrolment

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/keystore"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// RevokeMember revokes every CA key and TLS authority of network asn, or queues that for WaitForRevocation or a running trust anchor.
// One request is the whole decision, so an interrupted call revokes everything or nothing.
// After keystore.ErrUnavailable the request is queued, and RevokeInLedger can give it effect.
func (f *Federation) RevokeMember(ctx context.Context, asn uint32, justification api.Justification) error {
	f.justification = justification
	err := tlsauthority.Update(ctx, f.directory, func(root *identity.Authority) error {
		known, err := f.anchor.ProjectState() // An invalid file must not stop a revocation.
		if _, isKnown := known.Members[asn]; !isKnown && !root.HasMemberRecord(asn) {
			return errors.Join(config.InputErrorf("AS%d is not a member", asn), err, f.connectError)
		}
		if err := f.anchor.QueueRevocation(known, asn, justification, listRecordedTLSKeys(root, asn)...); err != nil {
			return err
		}
		f.isRevocationOutdated = f.hasUnreadLog()
		f.submitRequests(ctx)
		return root.RevokeMember(asn) // The directory's ca_file is for the nodes that no trust update reaches.
	})
	if err == nil && errors.Is(f.connectError, keystore.ErrUnavailable) {
		return f.connectError
	}
	return err
}

// RevokeInLedger ends the current enrolment of member asn, and with it its router keys, without a signature of the key store.
// Any trust anchor that can sign then revokes the certificates. loadOperator is called only if the TLS root cannot issue credentials.
func (f *Federation) RevokeInLedger(ctx context.Context, asn uint32, loadOperator func() (*identity.Credentials, error)) error {
	if f.repository == nil {
		replicas, err := f.listReplicas()
		if err != nil {
			return err
		}
		credentials, err := loadOperator()
		if err != nil {
			return err
		}
		f.repository = publication.NewClient(credentials, replicas, connectTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	position, err := f.repository.ReadLedgerPosition(ctx)
	if err != nil {
		return err
	}
	return f.repository.AppendEntry(ctx, ledger.Entry{
		Kind: ledger.KindMemberRevoked, Member: asn, Basis: position, Reason: f.justification.Reason, SuspectedAt: f.justification.SuspectedAt,
	})
}

// WaitForRevocation reports whether the repository publishes the result of RevokeMember before ctx ends.
func (f *Federation) WaitForRevocation(ctx context.Context, asn uint32) bool {
	for !f.isRevocationCurrent(ctx, asn) || !f.isRevocationPublished(ctx, asn) {
		if !clock.Sleep(ctx, confirmationPollInterval) {
			return false
		}
		if cause := f.connectError; cause != nil {
			f.connectToLog(ctx)
			f.submitRequests(ctx)
			if f.connectError != nil && ctx.Err() != nil {
				f.connectError = cause
			}
		}
	}
	return true
}

// isRevocationCurrent repeats a revocation that has spared an enrolment only because the directory's copy lacked it.
// It is false until the log has been read, because the repository does not list an enrolment that is not published yet.
func (f *Federation) isRevocationCurrent(ctx context.Context, asn uint32) bool {
	if !f.isRevocationOutdated {
		return true
	}
	known, err := f.anchor.ProjectState()
	if err == nil && known.Members[asn].IsCertified() {
		return f.RevokeMember(ctx, asn, f.justification) == nil && !f.isRevocationOutdated
	}
	f.isRevocationOutdated = err != nil || f.hasUnreadLog()
	return !f.isRevocationOutdated
}

func (f *Federation) isRevocationPublished(ctx context.Context, asn uint32) bool {
	if f.repository == nil {
		return false
	}
	known, err := f.anchor.ProjectState()
	member := known.Members[asn]
	if err != nil || !f.areCertificatesWithdrawn(ctx, asn, member) {
		return false
	}
	var digests [][]byte
	for _, revoked := range member.RevokedTLSKeys {
		digests = append(digests, revoked.Key)
	}
	trust, err := f.repository.ReadTrust(ctx)
	return err == nil && identity.HasMemberRevocation(trust.TLSUpdate, asn, digests...)
}

// areCertificatesWithdrawn allows the certificate of an enrolment that has followed the revocation.
func (f *Federation) areCertificatesWithdrawn(ctx context.Context, asn uint32, member federation.Member) bool {
	enrolments, err := f.repository.ListMemberEnrolments(ctx, asn)
	if httpapi.GetStatus(err) == http.StatusNotFound { // The replica runs release 0.3.0.
		summary, err := f.repository.ReadLedgerSummary(ctx, ledger.SummaryQuery{Member: asn, From: time.Now()})
		return err == nil && !slices.ContainsFunc(summary.Members, ledger.Member.IsCertified) &&
			!slices.ContainsFunc(summary.Keys, func(key ledger.Key) bool { return key.IsPublished() })
	}
	return err == nil && !slices.ContainsFunc(enrolments, func(ski model.SKI) bool { return !member.IsEnrolledAs(ski) })
}
