package anchor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/rpki"
)

// The files of a members directory.
const (
	revokingExtension = ".revoking" // asN.revoking: a revocationRequest that is not yet published

	membersFormatVersion = 1
)

// membersDirectory is the path of the directory that a trust anchor publishes.
type membersDirectory string

// revocationRequest revokes a network, not a key: a directory that was restored from a backup may
// lack the certificate that is published.
type revocationRequest struct {
	ASN uint32 `json:"asn"`
	// IssuedUntil is the latest notBefore of the revoked certificates. A later enrolment is unaffected.
	IssuedUntil time.Time `json:"issued_until"`
	// RequestedAt is the time of the command, and EnrolmentSKI the enrolment that its directory had, if any.
	// Release 0.2 wrote neither.
	RequestedAt  time.Time `json:"requested_at,omitzero"`
	EnrolmentSKI model.SKI `json:"enrolment_ski,omitzero"`
	// FirstRequestedAt is the time of the earliest pending command that this one has replaced, if any.
	FirstRequestedAt time.Time `json:"first_requested_at,omitzero"`
	// TLSIssuedUntil is IssuedUntil for the member's TLS authorities. If it is zero, no TLS revocation is awaited.
	TLSIssuedUntil time.Time `json:"tls_issued_until,omitzero"`
}

// memberCertificates is the content of a members directory. The maps are keyed by ASN.
type memberCertificates struct {
	current  map[uint32]*rpki.Certificate
	revoked  []*rpki.Certificate
	requests map[uint32]revocationRequest
}

func (d membersDirectory) joinPath(name string) string { return filepath.Join(string(d), name) }

func (d membersDirectory) formatMemberPath(asn uint32, extension string) string {
	return d.joinPath(fmt.Sprintf("as%d%s", asn, extension))
}

func (d membersDirectory) formatRevokedPath(ski model.SKI) string {
	return d.joinPath(ski.String() + ca.RevokedExtension)
}

func (d membersDirectory) loadMember(asn uint32) (*rpki.Certificate, error) {
	return ca.LoadPEMFile(d.formatMemberPath(asn, ca.MemberExtension), ca.ParseCertificatePEM)
}

func (d membersDirectory) loadRequest(asn uint32) (*revocationRequest, error) {
	return ca.LoadPEMFile(d.formatMemberPath(asn, revokingExtension), parseVersionedJSON[revocationRequest])
}

type versionedJSON[T any] struct {
	Version int `json:"version"`
	Content T   `json:"content"`
}

func parseVersionedJSON[T any](text []byte) (*T, error) {
	var file versionedJSON[T]
	err := json.Unmarshal(text, &file)
	if err == nil && file.Version != membersFormatVersion {
		err = fmt.Errorf("unsupported format version %d: expected %d", file.Version, membersFormatVersion)
	}
	return &file.Content, err
}

func writeVersionedJSON[T any](path string, content T) error {
	text, err := json.Marshal(versionedJSON[T]{membersFormatVersion, content})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o644)
}

// readMembers returns every valid file even if others fail, so one bad file costs the other members nothing.
func (d membersDirectory) readMembers(anchor *rpki.Certificate) (memberCertificates, error) {
	members := memberCertificates{current: map[uint32]*rpki.Certificate{}, requests: map[uint32]revocationRequest{}}
	entries, joined := os.ReadDir(string(d))
	for _, entry := range entries {
		if err := members.addFile(d.joinPath(entry.Name()), anchor); !errors.Is(err, fs.ErrNotExist) {
			joined = errors.Join(joined, err)
		}
	}
	return members, joined
}

func (c *memberCertificates) addFile(path string, anchor *rpki.Certificate) error {
	switch extension := filepath.Ext(path); extension {
	case revokingExtension:
		request, err := ca.LoadPEMFile(path, parseVersionedJSON[revocationRequest])
		if err != nil {
			return err
		}
		c.requests[request.ASN] = *request
	case ca.MemberExtension, ca.RevokedExtension:
		certificate, err := ca.LoadPEMFile(path, ca.ParseCertificatePEM)
		switch {
		case err != nil:
			return err
		case !isMemberCertificate(certificate, anchor):
			return config.NewFileError(path, errors.New("not a member certificate of this trust anchor"))
		case extension == ca.RevokedExtension:
			c.revoked = append(c.revoked, certificate)
		default:
			c.current[ca.GetMemberASN(certificate)] = certificate
		}
	}
	return nil
}

// isMemberCertificate checks the signature unless another key of the same trust anchor made it.
// The publisher reissues such a certificate.
func isMemberCertificate(certificate, anchor *rpki.Certificate) bool {
	return ca.GetMemberASN(certificate) != 0 && certificate.GetIssuerEnrolmentSKI() == anchor.GetEnrolmentSKI() &&
		(!bytes.Equal(certificate.AuthorityKeyId, anchor.SKI[:]) || certificate.CheckIssuer(anchor) == nil)
}

func (c *memberCertificates) hasRevokedKey(certificate *rpki.Certificate) bool {
	return slices.ContainsFunc(c.revoked, func(revoked *rpki.Certificate) bool { return revoked.SKI == certificate.SKI })
}

func (c *memberCertificates) addRevoked(certificate *rpki.Certificate) {
	if !c.hasRevokedKey(certificate) {
		c.revoked = append(c.revoked, certificate)
	}
}

// isRevocationRequested reports whether a revocationRequest covers a certificate that this directory holds.
func (c *memberCertificates) isRevocationRequested(certificate *rpki.Certificate) bool {
	request, found := c.requests[ca.GetMemberASN(certificate)]
	if request.RequestedAt.IsZero() {
		return found && !certificate.NotBefore.After(request.IssuedUntil)
	}
	return certificate.GetEnrolmentSKI() == request.EnrolmentSKI
}

// describeMembers also lists those of endedKeys for which c has no certificate.
func (c *memberCertificates) describeMembers(endedKeys []endedCAKey) []api.Member {
	members := []api.Member{}
	for index, certificate := range slices.AppendSeq(slices.Clone(c.revoked), maps.Values(c.current)) {
		isPending := c.isRevocationRequested(certificate)
		members = append(members, api.Member{
			ASN: ca.GetMemberASN(certificate), ASNs: certificate.Resources.ListASNs(MaxMemberASNCount), SKI: certificate.SKI,
			ExpiresAt: certificate.NotAfter, Revoked: index < len(c.revoked) && !isPending, RevocationPending: isPending,
		})
	}
	for _, key := range endedKeys {
		if !slices.ContainsFunc(members, func(member api.Member) bool { return member.SKI == key.SKI }) {
			members = append(members, api.Member{ASN: key.ASN, ASNs: []uint32{key.ASN}, SKI: key.SKI, Revoked: true})
		}
	}
	slices.SortStableFunc(members, func(x, y api.Member) int { return cmp.Compare(x.ASN, y.ASN) })
	return members
}

// isSameSerial reports whether x and y are both nil, or one certificate that several anchor keys may have signed.
func isSameSerial(x, y *rpki.Certificate) bool {
	return x == y || x != nil && y != nil && x.SerialNumber.Cmp(y.SerialNumber) == 0
}

// storeMembers changes the directory from stored to next. It skips a member whose file a command has changed since.
func (d membersDirectory) storeMembers(stored, next memberCertificates) (err error) {
	for _, certificate := range next.revoked[len(stored.revoked):] {
		if err := ca.WriteCertificate(d.formatRevokedPath(certificate.SKI), certificate); err != nil {
			return err
		}
	}
	changed := maps.Clone(stored.current)
	maps.Copy(changed, next.current)
	for asn := range changed {
		if isSameSerial(stored.current[asn], next.current[asn]) {
			continue
		}
		path := d.formatMemberPath(asn, ca.MemberExtension)
		switch latest, loadErr := d.loadMember(asn); {
		case loadErr != nil && !errors.Is(loadErr, fs.ErrNotExist), !isSameSerial(latest, stored.current[asn]):
		case next.current[asn] == nil:
			err = errors.Join(err, os.Remove(path))
		default:
			err = errors.Join(err, ca.WriteCertificate(path, next.current[asn]))
		}
	}
	return errors.Join(err, durable.SyncDirectory(string(d)))
}

// removeRequests removes the files of published requests, unless a command has replaced them since.
func (d membersDirectory) removeRequests(published map[uint32]revocationRequest) (err error) {
	for asn, request := range published {
		if latest, loadErr := d.loadRequest(asn); loadErr == nil && latest.IssuedUntil.Equal(request.IssuedUntil) &&
			latest.TLSIssuedUntil.Equal(request.TLSIssuedUntil) {
			err = errors.Join(err, os.Remove(d.formatMemberPath(asn, revokingExtension)))
		}
	}
	return errors.Join(err, durable.SyncDirectory(string(d)))
}
