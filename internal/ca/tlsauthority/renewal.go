package tlsauthority

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// batchTimeout limits the work on the requests of one read of the repository's revocations.
const batchTimeout = 15 * time.Second

func (s *Service) handleRenewal(request *http.Request) (api.RenewalAnswer, error) {
	renewal, applicant, err := httpapi.ReadRenewalRequest(request, s.Daemon.Credentials)
	if err != nil {
		return api.RenewalAnswer{}, err
	}
	if applicant.GetIssuerASN() != s.Daemon.Credentials.Identity().ASN {
		return api.RenewalAnswer{}, httpapi.Errorf(http.StatusForbidden, "another network's CA renews the certificate of %s", applicant)
	}
	return s.answerRequests(request.Context(), renewal)[0], nil
}

// answerQueue answers the requests that wait at a replica.
func (s *Service) answerQueue(ctx context.Context) error {
	requests, err := s.Repository.ListRenewalRequests(ctx)
	if err != nil || len(requests) == 0 {
		return err
	}
	return s.Repository.PutRenewalAnswers(ctx, s.answerRequests(ctx, requests...))
}

// answerRequests takes no lock on the directory while it signs, so that a slow signer delays no revocation.
func (s *Service) answerRequests(ctx context.Context, requests ...identity.RenewalRequest) (answers []api.RenewalAnswer) {
	s.renewalMutex.Lock()
	defer s.renewalMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	authority, loadErr := s.loadConfirmedAuthority(ctx)
	for _, request := range requests {
		answer := api.RenewalAnswer{RequestSignature: request.Signature}
		applicant, err := s.Daemon.Credentials.VerifyRenewalRequest(request)
		actor := "anonymous"
		if err == nil {
			actor, err = applicant.String(), cmp.Or(loadErr, ctx.Err())
		}
		if err == nil {
			answer.ChainPEM, err = s.renewCertificate(ctx, authority, applicant)
		}
		if err != nil {
			answer.ChainPEM, answer.Error = nil, err.Error()
			s.Daemon.WriteLogger.Warn("TLS renewal refused", "actor", actor, "error", err)
		} else {
			s.Daemon.WriteLogger.Info("TLS renewal issued", "actor", actor, "key", fmt.Sprintf("%x", applicant.KeyDigest))
		}
		answers = append(answers, answer)
	}
	return answers
}

func (s *Service) renewCertificate(ctx context.Context, authority *identity.Authority, applicant identity.Applicant) ([]byte, error) {
	expiresAt := time.Now().Add(applicant.Schedule.Lifetime)
	if !applicant.IsAuthority() {
		return s.renewLeaf(ctx, authority, applicant, expiresAt)
	}
	chainPEM, err := authority.RenewCertificate(applicant, expiresAt)
	if err != nil {
		return nil, err
	}
	return chainPEM, s.RenewMembership(ctx, applicant) // Only the root has signed a member's authority, and it has that function.
}

// renewLeaf accepts an expired certificate while the log has a valid renewal of it, which its holder has then lost with a disk.
func (s *Service) renewLeaf(
	ctx context.Context, authority *identity.Authority, applicant identity.Applicant, expiresAt time.Time,
) ([]byte, error) {
	inventory, hasLog := s.Log.GetInventory()
	if !hasLog {
		return nil, errors.New("the CA has not read its log, which needs every replica to run this release")
	}
	latest := inventory.AddRecord(applicant.CertificateRecord, time.Time{}).FindRecord(applicant.CertificateRecord)
	if latest.GetSchedule().IsExpired() {
		return nil, fmt.Errorf("the certificate of %s expired at %s: issue it again", applicant, latest.ExpiresAt.Format(time.RFC3339))
	}
	// A repeated request gets the same expiry, so no holder can fill the log.
	if !latest.GetSchedule().MayExtend(time.Now()) {
		expiresAt = latest.ExpiresAt
	}
	if limit := authority.GetSchedule().ExpiresAt; !limit.After(applicant.Schedule.ExpiresAt) {
		return nil, fmt.Errorf("the TLS authority's own certificate expires at %s, and must be renewed first", limit.Format(time.RFC3339))
	} else if !expiresAt.After(applicant.Schedule.ExpiresAt) {
		return nil, fmt.Errorf("the renewal is not due before %s", latest.GetSchedule().GetRenewalTime().Format(time.RFC3339))
	}
	chainPEM, err := authority.RenewCertificate(applicant, expiresAt)
	if err != nil {
		return nil, err
	}
	renewed, err := identity.DescribeChain(chainPEM)
	if err != nil || !renewed.ExpiresAt.After(inventory.FindRecord(renewed).ExpiresAt) {
		return chainPEM, err
	}
	if err := s.Log.AddRecords(ctx, renewed); err != nil {
		return nil, fmt.Errorf("record the renewal in the log: %w", err)
	}
	err = updateFile(ctx, s.Directory, func(stored *identity.Authority) error { return stored.ExtendRecord(chainPEM) })
	if err != nil { // The log has the record.
		s.Daemon.Logger.Warn("the renewal is not recorded in the authority directory", "error", err)
	}
	return chainPEM, nil
}

// RenewOwnCertificate renews the expired credentials of a CA on the directory, which no replica accepts and so no log can record.
// Their expiry protects nothing, because that CA holds the authority's key.
func (i Issuer) RenewOwnCertificate(
	ctx context.Context, credentials *identity.Credentials, request identity.RenewalRequest,
) (answer api.RenewalAnswer, err error) {
	authority, err := i.loadConfirmedAuthority(ctx)
	if err != nil {
		return answer, err
	}
	applicant, err := credentials.VerifyRenewalRequest(request)
	if err != nil {
		return answer, err
	}
	answer.ChainPEM, err = authority.RenewCertificate(applicant, time.Now().Add(applicant.Schedule.Lifetime))
	return answer, err
}
