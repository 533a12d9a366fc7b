package ca_test

import (
	"net/netip"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca/anchor"
	"pathseal.example/pathseal/internal/node/api"
)

// anchorCommands queues the federation's commands in one members directory, as they do without a repository.
type anchorCommands struct{ *anchor.TrustAnchor }

func (c anchorCommands) projectState() anchor.Projection { return testutil.Must(c.ProjectState()) }

func (c anchorCommands) CertifyMember(request []byte, asn uint32, prefixes []netip.Prefix, additionalASNs ...uint32) ([]byte, error) {
	key, err := anchor.ParseMemberRequest(request, asn)
	if err != nil {
		return nil, err
	}
	return c.QueueCertification(c.projectState(), anchor.Admission{ASN: asn, Key: key, Prefixes: &prefixes, AdditionalASNs: &additionalASNs})
}

// ReplaceMember keeps each list that is nil.
func (c anchorCommands) ReplaceMember(request []byte, asn uint32, prefixes *[]netip.Prefix, additionalASNs *[]uint32) ([]byte, error) {
	key := testutil.Must(anchor.ParseMemberRequest(request, asn))
	return c.QueueCertification(c.projectState(), anchor.Admission{ASN: asn, Key: key, Prefixes: prefixes, AdditionalASNs: additionalASNs})
}

func (c anchorCommands) RenewMember(request []byte, asn uint32) ([]byte, error) {
	return c.ReplaceMember(request, asn, nil, nil)
}

func (c anchorCommands) RevokeMember(asn uint32) error {
	return c.QueueRevocation(c.projectState(), asn, api.Justification{})
}

func (c anchorCommands) ListMembers() ([]api.Member, error) {
	return c.projectState().ListMembers()
}
