package anchor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/rpki"
)

// Releases up to 0.3.0 kept the members in these files. Each is now a request, and is removed once the log has decided it.
const (
	revokingExtension  = ".revoking" // asN.revoking: a releasedRevocation
	keyHistoryFileName = "key-history.json"
)

type releasedRevocation struct {
	ASN uint32 `json:"asn"`
	// IssuedUntil is the latest notBefore of the revoked certificates. Release 0.2 wrote none of the other fields.
	IssuedUntil      time.Time `json:"issued_until"`
	RequestedAt      time.Time `json:"requested_at"`
	FirstRequestedAt time.Time `json:"first_requested_at"`
	EnrolmentSKI     model.SKI `json:"enrolment_ski"`
}

type releasedTLSKey struct {
	ASN    uint32            `json:"asn"`
	Digest federation.TLSKey `json:"digest"`
}

type releasedKeyHistory struct {
	EndedCAKeys []struct {
		ASN uint32    `json:"asn"`
		SKI model.SKI `json:"ski"`
	} `json:"ended_ca_keys"`
	TLSKeys []releasedTLSKey `json:"tls_keys"`
}

type releasedCertificate struct {
	*rpki.Certificate
	path string
}

// releasedFiles collects the files of one members directory.
type releasedFiles struct {
	current, ended []releasedCertificate
	revocations    []queuedRequest
	history        []queuedRequest
}

func (f *releasedFiles) addFile(path string, anchor *rpki.Certificate) error {
	switch extension := filepath.Ext(path); {
	case extension == ca.MemberExtension || extension == ca.RevokedExtension:
		certificate, err := ca.LoadPEMFile(path, ca.ParseCertificatePEM)
		switch {
		case err != nil:
			return err
		case !isMemberCertificate(certificate, anchor):
			return config.NewFileError(path, errors.New("not a member certificate of this trust anchor"))
		case extension == ca.RevokedExtension:
			f.ended = append(f.ended, releasedCertificate{certificate, path})
		default:
			f.current = append(f.current, releasedCertificate{certificate, path})
		}
	case extension == revokingExtension:
		revocation, err := loadVersionedJSON[releasedRevocation](path)
		if err != nil {
			return err
		}
		lastRequestedAt := cmp.Or(revocation.RequestedAt, rpki.EstimateIssueTime(revocation.IssuedUntil, time.Now()))
		for _, requestedAt := range slices.Compact([]time.Time{cmp.Or(revocation.FirstRequestedAt, lastRequestedAt), lastRequestedAt}) {
			f.revocations = append(f.revocations, queuedRequest{federation.Request{
				ID: fmt.Sprint("import-", requestedAt.UnixNano()), ASN: revocation.ASN, RequestedAt: requestedAt, IsImported: true,
			}, path})
		}
		f.revocations[len(f.revocations)-1].EnrolmentSKI = revocation.EnrolmentSKI
	case filepath.Base(path) == keyHistoryFileName:
		history, err := loadVersionedJSON[releasedKeyHistory](path)
		for _, key := range history.EndedCAKeys {
			end := &federation.ImportedEnd{Key: federation.EndedKey{SKI: key.SKI}}
			f.history = append(f.history, queuedRequest{federation.Request{ASN: key.ASN, ImportedEnd: end}, path})
		}
		return err
	}
	return nil
}

// isMemberCertificate checks the signature unless another key of the same trust anchor made it.
func isMemberCertificate(certificate, anchor *rpki.Certificate) bool {
	return ca.GetMemberASN(certificate) != 0 && certificate.GetIssuerEnrolmentSKI() == anchor.GetEnrolmentSKI() &&
		(!bytes.Equal(certificate.AuthorityKeyId, anchor.SKI[:]) || certificate.CheckIssuer(anchor) == nil)
}

// listRequests puts the revocations before the certificates, which may enrol the same members again, and the replaced keys last.
func (f *releasedFiles) listRequests() []queuedRequest {
	var revoked, certified, replaced []queuedRequest
	hasSuccessor := map[model.SKI]bool{}
	for _, certificate := range f.current {
		hasSuccessor[certificate.GetEnrolmentSKI()] = true
		certified = append(certified, certificate.convertToRequest())
	}
	for _, certificate := range f.ended {
		enrolment := convertCertificate(certificate.Certificate, time.Now())
		request := queuedRequest{federation.Request{
			ASN: ca.GetMemberASN(certificate.Certificate), EnrolmentSKI: enrolment.SKI,
			ImportedEnd: &federation.ImportedEnd{
				Key: federation.EndedKey{
					SKI: certificate.SKI, Serial: certificate.SerialNumber.Bytes(), NotAfter: certificate.NotAfter, ASNs: enrolment.ASNs.Value,
				},
				NotBefore: certificate.NotBefore, MayRevokeEnrolment: !hasSuccessor[enrolment.SKI],
			},
		}, certificate.path}
		if request.ImportedEnd.MayRevokeEnrolment {
			revoked = append(revoked, request)
		} else {
			replaced = append(replaced, request)
		}
	}
	return slices.Concat(f.revocations, revoked, certified, replaced, f.history)
}

func (c releasedCertificate) convertToRequest() queuedRequest {
	enrolment := convertCertificate(c.Certificate, time.Now())
	issuedAt := enrolment.Keys.DecidedAt
	return queuedRequest{federation.Request{
		ID: fmt.Sprintf("import-%x", c.SerialNumber), ASN: ca.GetMemberASN(c.Certificate), EnrolmentSKI: enrolment.SKI,
		RequestedAt: issuedAt, IsImported: true,
		Certification: &federation.Certification{
			Key: enrolment.Keys.Value[0], Validity: enrolment.Validity, Prefixes: &enrolment.Prefixes.Value, ASNs: &enrolment.ASNs.Value,
			PrefixesAge: max(0, issuedAt.Sub(enrolment.Prefixes.DecidedAt)), ASNsAge: max(0, issuedAt.Sub(enrolment.ASNs.DecidedAt)),
		},
	}, c.path}
}

// convertCertificate returns the content of a member certificate, with the times that an earlier release kept in it:
// notAfter follows from the last command, notBefore from the last change of a list, and the serial number may have each list's age.
func convertCertificate(certificate *rpki.Certificate, now time.Time) federation.Enrolment {
	const ageTag, taggedSerialBytes = "kls", 19
	var prefixesAge, asnsAge time.Duration
	if serial := certificate.SerialNumber.Bytes(); len(serial) == taggedSerialBytes && bytes.HasPrefix(serial, []byte(ageTag)) {
		prefixesAge = time.Duration(binary.BigEndian.Uint32(serial[len(ageTag):])) * time.Second
		asnsAge = time.Duration(binary.BigEndian.Uint32(serial[len(ageTag)+4:])) * time.Second
	}
	enrolment := federation.Enrolment{
		SKI: certificate.GetEnrolmentSKI(), Validity: federation.Validity{NotBefore: certificate.NotBefore, NotAfter: certificate.NotAfter},
	}
	enrolment.Keys.Value = []federation.Key{convertKey(certificate)}
	enrolment.Keys.DecidedAt = certificate.NotAfter.Add(time.Second - memberLifetime) // A certificate's dates are rounded down.
	enrolment.Prefixes.Value = listPrefixes(certificate.Resources)
	enrolment.Prefixes.DecidedAt = rpki.EstimateIssueTime(certificate.NotBefore.Add(-prefixesAge), now)
	enrolment.ASNs.Value = certificate.Resources.ListASNs(MaxMemberASNCount)
	enrolment.ASNs.DecidedAt = rpki.EstimateIssueTime(certificate.NotBefore.Add(-asnsAge), now)
	return enrolment
}
