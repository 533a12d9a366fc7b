package rpki

import (
	"errors"
	"fmt"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"pathseal.example/pathseal/internal/rpki/aspa"
)

// aspaVersion is the version that draft-ietf-sidrops-aspa-profile requires. Its early revisions had 0 and another syntax.
const aspaVersion = 1

var errMalformedASPA = fmt.Errorf("ASPA content is malformed or does not have version %d", aspaVersion)

// ASPA is a parsed provider authorization whose signature matches Certificate and whose customer Certificate holds.
type ASPA struct {
	Certificate *Certificate
	aspa.Record
}

// IssueASPA returns the DER encoding of an ASPA object, to be published as name.
func (i *Issuer) IssueASPA(name string, record aspa.Record, template ObjectTemplate) ([]byte, error) {
	if !isFileName(name) || !strings.HasSuffix(name, ASPAExtension) {
		return nil, fmt.Errorf("ASPA file name %q does not match [A-Za-z0-9_-]+.asa", name)
	}
	if err := record.Validate(); err != nil {
		return nil, err
	}
	return i.signObject(name, template, NewResources([]uint32{record.Customer}, nil), oidContentASPA, encodeASPAContent(record))
}

func encodeASPAContent(record aspa.Record) []byte {
	return encodeSequence(func(b *cryptobyte.Builder) {
		b.AddASN1(tagConstructed0, func(b *cryptobyte.Builder) { b.AddASN1Uint64(aspaVersion) })
		b.AddASN1Uint64(uint64(record.Customer))
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			for _, provider := range record.Providers {
				b.AddASN1Uint64(uint64(provider))
			}
		})
	})
}

// ParseASPA parses der and verifies its signature with the embedded certificate, whose issuer and validity period it does not check.
// The record may have more than aspa.MaxProviderCount providers, so that aspa.NewTable omits the customer's other objects too.
func ParseASPA(der []byte) (*ASPA, error) {
	certificate, content, err := parseSignedObject(der, oidContentASPA)
	if err != nil {
		return nil, err
	}
	record, err := parseASPAContent(content)
	if err != nil {
		return nil, err
	}
	if !certificate.Resources.Equal(NewResources([]uint32{record.Customer}, nil)) {
		return nil, errors.New("ASPA certificate must have exactly the customer's ASN and no IP resources")
	}
	return &ASPA{certificate, record}, nil
}

func parseASPAContent(content []byte) (record aspa.Record, err error) {
	var versionField, providers cryptobyte.String
	var version int
	body, ok := readOnlyElement(content, asn1.SEQUENCE)
	ok = ok && body.ReadASN1(&versionField, tagConstructed0) && versionField.ReadASN1Integer(&version) && versionField.Empty() &&
		version == aspaVersion && body.ReadASN1Integer(&record.Customer) && body.ReadASN1(&providers, asn1.SEQUENCE) && body.Empty()
	for provider := uint32(0); ok && !providers.Empty(); {
		ok = providers.ReadASN1Integer(&provider)
		record.Providers = append(record.Providers, provider)
	}
	if !ok {
		return aspa.Record{}, errMalformedASPA
	}
	return record, record.ValidateSyntax()
}
