package anchor

import (
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// ErrNotConnected is the result of SubmitRequests before Connect has succeeded.
var ErrNotConnected = errors.New("the repository has not been reached")

// connection is a command's access to the log.
type connection struct {
	log *federationLog
	// issuer is the trust anchor's current key, which an outdated directory derives.
	issuer *rpki.Issuer
	// clockOffset is the repository's time minus the local time.
	clockOffset time.Duration
}

// Connect reads the federation's log. The methods then use that instead of the directory's copy.
func (t *TrustAnchor) Connect(ctx context.Context, repository *publication.Client) error {
	t.connection = nil
	trust, err := repository.ReadTrust(ctx)
	if err != nil {
		return err
	}
	issuer, err := t.keys.findLatestIssuer(trust.Successions)
	if err != nil {
		return err
	}
	log, err := logclient.Open(logclient.Options[federation.State]{
		Fold: federation.Fold{}, Repository: repository, GetSigner: func() crypto.Signer { return issuer.Key },
		IsTrustedKey: func(ski model.SKI) bool { return t.keys.isOwnKey(ski, trust.Successions) },
		Secret:       ca.LoadLogSecret(t.keys.keyFile),
	})
	if err != nil {
		return err
	}
	view, err := log.Synchronize(ctx)
	if err != nil {
		return err
	} else if view.Revision == 0 {
		return ErrNotSeeded
	}
	t.connection = &connection{log, issuer, time.Until(view.RepositoryTime)}
	return nil
}

func (t *TrustAnchor) getClock() (now federation.Clock) {
	if t.connection != nil {
		now.Offset = t.connection.clockOffset
	}
	now.Now = time.Now().Add(now.Offset)
	return now
}

// SubmitRequests commits the outbox. After an error, what remains of it stays queued.
func (t *TrustAnchor) SubmitRequests(ctx context.Context) error {
	if t.connection == nil {
		return ErrNotConnected
	}
	log := t.connection.log
	queued, _ := t.directory.readOutbox(t.GetCertificate()) // The daemon raises an alarm for an invalid file.
	// Another process may have committed a request, and removed it from the outbox, since the last read.
	if _, err := log.Synchronize(ctx); err != nil {
		return err
	}
	commit := func(ctx context.Context, decide decideFunc) (federation.State, error) {
		return commitToLog(ctx, log, decide)
	}
	if err := submitRequests(ctx, commit, queued, t.getClock, func(error) {}); err != nil { // IsCommitted shows a refusal.
		return err
	}
	_ = t.directory.storeState(log.GetView().State, queued) // The log ignores a request that it has decided.
	return nil
}

// Projection is the federation's state as a command sees it.
type Projection struct {
	// State includes the effect of the outbox.
	federation.State
	committed federation.State
	invalid   invalidFiles
}

// ProjectState returns the latest known state, with the queued requests.
func (t *TrustAnchor) ProjectState() (projection Projection, err error) {
	var queued []queuedRequest
	queued, projection.invalid = t.directory.readOutbox(t.GetCertificate())
	if t.connection != nil {
		projection.committed = t.connection.log.GetView().State
	} else {
		projection.committed, err = t.directory.loadState()
	}
	_, projection.State = projection.committed.DecideRequests(listRequests(queued), t.getClock())
	return projection, err
}

// IsCommitted reports whether the request id for member asn has had its effect, and has not only been queued.
func (p Projection) IsCommitted(asn uint32, id string) bool {
	return p.committed.Members[asn].HasRequest(id)
}

// CheckMemberFiles returns an error if the projection lacks a request for member asn, because its file is invalid.
func (p Projection) CheckMemberFiles(asn uint32) error {
	return p.invalid.joinErrors(fmt.Sprintf("as%d-", asn), fmt.Sprintf("as%d.", asn))
}

// ListMembers returns the current and the ended CA keys, and the errors of all invalid files.
func (p Projection) ListMembers() ([]api.Member, error) {
	members := p.DescribeMembers()
	for index, described := range members {
		member, committed := p.Members[described.ASN], p.committed.Members[described.ASN]
		// The trust anchor clears Departed as it withdraws the certificates.
		isQueued := !committed.IsKeyEnded(described.SKI, model.SKI{}) && member.RevokedAt.After(committed.RevokedAt)
		if !member.IsCertified() && (isQueued || member.Departed.HasKey(described.SKI)) {
			members[index].Revoked, members[index].RevocationPending = false, true
		}
	}
	return members, p.invalid.joinErrors("")
}

// MemberKey is the CA key of a member's request.
type MemberKey struct {
	federation.Key
	EnrolmentSKI model.SKI
}

// ParseMemberRequest returns the key in a result of ca.CreateMemberRequest.
func ParseMemberRequest(requestPEM []byte, asn uint32) (key MemberKey, err error) {
	der, err := ca.DecodePEM(ca.PEMRequest, requestPEM)
	if err != nil {
		return key, err
	}
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return key, err
	}
	if name := request.Subject.CommonName; asn == 0 || name != ca.FormatRequestName(asn) {
		return key, fmt.Errorf("subject is %.64q, expected %q with a non-zero ASN", name, ca.FormatRequestName(asn))
	}
	if request.PublicKeyAlgorithm != x509.RSA {
		return key, fmt.Errorf("key algorithm is %s, expected RSA", request.PublicKeyAlgorithm)
	}
	key.PublicKey, key.Label = request.RawSubjectPublicKeyInfo, request.Subject.SerialNumber
	if key.Label != "" && !rpki.IsKeyLabel(key.Label) {
		return key, fmt.Errorf("subject has the malformed key label %.80q", key.Label)
	}
	key.SKI, err = rpki.ComputeSKIFromSPKI(key.PublicKey)
	key.EnrolmentSKI = (&rpki.Certificate{Certificate: &x509.Certificate{Subject: request.Subject}, SKI: key.SKI}).GetEnrolmentSKI()
	return key, errors.Join(err, request.CheckSignature())
}

// Admission is the input of QueueCertification.
type Admission struct {
	// ID names the request. It is empty for a random one.
	ID  string
	ASN uint32
	Key MemberKey
	// Prefixes and AdditionalASNs are nil to keep the member's.
	Prefixes       *[]netip.Prefix
	AdditionalASNs *[]uint32
	// TLSKey, FormerTLSKeys and IsIssued are those of federation.Request.
	TLSKey        federation.TLSKey
	FormerTLSKeys []federation.TLSKey
	IsIssued      bool
	// Lifetime is zero for the default.
	Lifetime time.Duration
}

// QueueCertification checks admission against known, and stores its request. It returns the result of IssueCertificate
// for the state that would follow. Calls for different members may run concurrently.
func (t *TrustAnchor) QueueCertification(known Projection, admission Admission) ([]byte, error) {
	asn, key := admission.ASN, admission.Key
	if member := known.Members[asn]; member.IsKeyEnded(key.SKI, key.EnrolmentSKI) {
		return nil, config.InputErrorf("key %s has been revoked; AS%d must create a new one", key.SKI, asn)
	}
	request := federation.NewRequest(cmp.Or(admission.ID, rand.Text()), asn, time.Now().UTC(), known.State)
	issuedAt := request.RequestedAt.Add(t.getClock().Offset).Truncate(time.Second)
	validity := publisher.ComputeValidity(issuedAt, cmp.Or(admission.Lifetime, memberLifetime))
	certified := federation.Certification{
		Key: key.Key, TLSKey: admission.TLSKey, IsIssued: admission.IsIssued, Validity: federation.Validity(validity),
	}
	if admission.Prefixes != nil {
		prefixes := listPrefixes(rpki.NewResources(nil, *admission.Prefixes))
		certified.Prefixes = &prefixes
	}
	if admission.AdditionalASNs != nil {
		asns := slices.Compact(slices.Sorted(slices.Values(append([]uint32{asn}, *admission.AdditionalASNs...))))
		if len(asns) > MaxMemberASNCount {
			return nil, config.InputErrorf("%d ASNs exceed the limit of %d per member", len(asns), MaxMemberASNCount)
		}
		certified.ASNs = &asns
	}
	request.EnrolmentSKI, request.Certification, request.FormerTLSKeys = key.EnrolmentSKI, &certified, admission.FormerTLSKeys
	_, next := known.DecideRequests([]federation.Request{request}, t.getClock())
	certificatePEM, err := t.IssueCertificate(next, asn, key.SKI)
	if err != nil { // The log must not get a request for which no certificate can be issued.
		return nil, err
	}
	return certificatePEM, writeVersionedJSON(t.directory.formatRequestPath(request), request)
}

// IssueCertificate returns, for ca.InstallCertificate, the PEM of the certificate that state has for the CA key ski of member asn.
func (t *TrustAnchor) IssueCertificate(state federation.State, asn uint32, ski model.SKI) ([]byte, error) {
	issuer := t.keys.stored
	if t.connection != nil {
		issuer = t.connection.issuer
	}
	enrolment := state.Members[asn].Enrolment
	index := slices.IndexFunc(enrolment.Keys.Value, func(key federation.Key) bool { return key.SKI == ski })
	if index < 0 {
		return nil, fmt.Errorf("key %s is not certified, because it is revoked or another command has just changed AS%d", ski, asn)
	}
	certificate, err := issueCertificate(issuer, asn, enrolment, enrolment.Keys.Value[index])
	if err != nil {
		return nil, config.InputErrorf("certify AS%d: %w", asn, err)
	}
	return ca.EncodePEM(ca.PEMCertificate, certificate.Raw), nil
}

// QueueRevocation stores the request to revoke, for good, the enrolment of asn in known, with its TLS authorities.
// tlsKeys lists the TLS authorities that this host has recorded. The member can enrol again with new keys.
func (t *TrustAnchor) QueueRevocation(known Projection, asn uint32, justification api.Justification, tlsKeys ...federation.TLSKey) error {
	request := federation.NewRequest(rand.Text(), asn, time.Now().UTC(), known.State)
	request.FormerTLSKeys, request.Reason, request.SuspectedAt = tlsKeys, justification.Reason, justification.SuspectedAt
	return writeVersionedJSON(t.directory.formatRequestPath(request), request)
}
