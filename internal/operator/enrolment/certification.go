package enrolment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/authority/federation"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki"
)

// Exchange names the request of one member, and the response to write.
type Exchange struct {
	ASN                       uint32
	RequestPath, ResponsePath string
	// Lifetime is that of both certificates and of their renewals, or zero for the defaults.
	Lifetime time.Duration
}

// ResourceChange is what CertifyMember certifies.
type ResourceChange struct {
	// Prefixes and AdditionalASNs are nil to keep a current member's. Without MayReplace, both must be set.
	Prefixes       *[]netip.Prefix
	AdditionalASNs *[]uint32
	// MayReplace allows other keys or resources than a current member has.
	MayReplace bool
}

// applicant is a member's request, with what the federation knows of that member.
type applicant struct {
	member federation.Member
	key    anchor.MemberKey
	// hasSameTLSKey means that the request's TLS authority is the member's, or that none is known.
	hasSameTLSKey bool
}

func (a applicant) hasSameKeys() bool { return a.hasSameTLSKey && a.member.Enrolment.HasKey(a.key.SKI) }

// CertifyMember answers a request with certificates for its ASN and for change. A repetition for the same keys and resources
// succeeds, because a failed call may not have written the response.
func (f *Federation) CertifyMember(ctx context.Context, exchange Exchange, change ResourceChange) error {
	return f.answerRequest(ctx, exchange, change, func(known applicant) error {
		if change.MayReplace || !known.member.IsCertified() {
			return nil
		}
		held := rpki.NewResources(known.member.Enrolment.ASNs.Value, known.member.Enrolment.Prefixes.Value)
		if !known.hasSameKeys() || !held.Equal(rpki.NewResources(append([]uint32{exchange.ASN}, *change.AdditionalASNs...), *change.Prefixes)) {
			return config.InputErrorf("AS%d is already a member: use 'federation renew', or --replace to change its key or prefixes", exchange.ASN)
		}
		return nil
	})
}

// RenewMember is CertifyMember for the keys and the resources that the member already has.
func (f *Federation) RenewMember(ctx context.Context, exchange Exchange) error {
	return f.answerRequest(ctx, exchange, ResourceChange{}, func(known applicant) error {
		switch {
		case !known.member.IsCertified():
			return config.InputErrorf("AS%d has no certificate to renew", exchange.ASN)
		case !known.hasSameTLSKey:
			return config.InputErrorf("%s has other keys than AS%d enrolled with, so it is not a renewal", exchange.RequestPath, exchange.ASN)
		case !known.hasSameKeys():
			return config.InputErrorf("the request is not for key %s, the current CA key of AS%d: the member must create a new request; "+
				"if the repository has lost the member's key rollover, use 'federation certify --replace'",
				known.member.Enrolment.Keys.Value[0].SKI, exchange.ASN)
		}
		return nil
	})
}

func (f *Federation) answerRequest(
	ctx context.Context, exchange Exchange, change ResourceChange, checkApplicant func(applicant) error,
) error {
	asn, terms := exchange.ASN, identity.Terms{Lifetime: exchange.Lifetime}
	if err := terms.Validate(); err != nil {
		return &config.InputError{Err: err}
	}
	cycle := cmp.Or(loadAnchorSettings(f.directory).Cycle.Duration(), daemon.DefaultCycle)
	if terms.Lifetime != 0 && terms.Lifetime < tlsauthority.MinMemberCycleCount*cycle {
		return config.InputErrorf("lifetime %s is below %d cycles of %s, so the member's routers could not sign",
			terms.Lifetime, tlsauthority.MinMemberCycleCount, cycle)
	}
	request, err := readDocument(exchange.RequestPath, requestType, asn)
	if err != nil {
		return err
	}
	if err := checkOutputPath(exchange.ResponsePath, responseType, asn); err != nil {
		return err
	}
	tal, err := config.ReadText(filepath.Join(f.directory, ca.TALFileName), ca.MaxPEMBytes)
	if err != nil {
		return err
	}
	admission := anchor.Admission{
		ID: rand.Text(), ASN: asn, Prefixes: change.Prefixes, AdditionalASNs: change.AdditionalASNs, Lifetime: exchange.Lifetime,
		IsIssued: f.IsFounding(),
	}
	if admission.Key, err = anchor.ParseMemberRequest([]byte(request.RPKI), asn); err == nil {
		admission.TLSKey, err = identity.ComputeRequestKeyDigest([]byte(request.TLS))
	}
	if err != nil {
		return config.NewFileError(exchange.RequestPath, err)
	}
	if err := f.waitForRepository(ctx); err != nil {
		return err
	}
	response := document{Type: responseType, ASN: asn, TAL: string(tal)}
	err = tlsauthority.Update(ctx, f.directory, func(root *identity.Authority) error {
		if err := tlsauthority.VisitTrustFiles(f.directory, root.CheckRootNotRetired); err != nil {
			return err
		}
		tlsPEM, err := root.SignMemberWithTerms([]byte(request.TLS), asn, terms)
		if err != nil {
			return config.NewFileError(exchange.RequestPath, err)
		}
		known, err := f.anchor.ProjectState()
		if err != nil {
			return err
		}
		member := known.Members[asn]
		if _, isRevoked := root.LookUpRequestKey([]byte(request.TLS)); isRevoked || member.IsTLSKeyRevoked(admission.TLSKey) {
			return config.InputErrorf("%s has revoked keys: AS%d must enrol from a new directory", exchange.RequestPath, asn)
		}
		isRequestKey := func(key federation.TLSKey) bool { return bytes.Equal(key, admission.TLSKey) }
		tlsKeys := slices.DeleteFunc(slices.Concat(member.TLSKeys, listRecordedTLSKeys(root, asn)), member.IsTLSKeyRevoked)
		if err := checkApplicant(applicant{member, admission.Key, len(tlsKeys) == 0 || slices.ContainsFunc(tlsKeys, isRequestKey)}); err != nil {
			return err
		}
		admission.FormerTLSKeys = slices.DeleteFunc(listRecordedTLSKeys(root, asn), isRequestKey)
		if _, err := f.anchor.QueueCertification(known, admission); err != nil {
			return err
		}
		response.TLS, response.TLSRoot = string(tlsPEM), string(root.RootPEM())
		return root.RecordCertificate(tlsPEM)
	})
	if err != nil {
		return err
	}
	known, err := f.waitForCommit(ctx, asn, admission.ID) // Without the directory's lock, which a revocation needs.
	if err != nil {
		return err
	}
	rpkiPEM, err := f.anchor.IssueCertificate(known.State, asn, admission.Key.SKI)
	if err != nil {
		return err
	}
	response.RPKI = string(rpkiPEM)
	return writeDocument(exchange.ResponsePath, response)
}

func listRecordedTLSKeys(root *identity.Authority, asn uint32) (keys []federation.TLSKey) {
	for _, digest := range root.ListMemberKeys()[asn] {
		keys = append(keys, digest)
	}
	return keys
}
