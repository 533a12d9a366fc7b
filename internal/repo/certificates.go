package repo

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"math/big"
	"path"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

// routerCertificate is what the ledger needs of a router certificate.
type routerCertificate struct {
	model.KeyID
	serial         *big.Int
	validity       rpki.Validity
	authorityKeyID []byte
}

// certificateCache remembers the parsed certificates of each member's last publication, so that the next one
// parses only those that it adds. It is safe for concurrent use.
type certificateCache struct {
	// entries maps an ASN to a parsedCertificates, which is immutable.
	entries sync.Map
}

// parsedCertificates is keyed by the hash of a file. The value is nil for a file that is no router certificate.
type parsedCertificates map[[sha256.Size]byte]*routerCertificate

func parseRouterCertificate(der []byte) *routerCertificate {
	certificate, err := rpki.ParseCertificate(der)
	if err != nil || !certificate.IsRouter {
		return nil
	}
	parsed := &routerCertificate{
		KeyID: model.KeyID{SKI: certificate.SKI}, serial: certificate.SerialNumber, authorityKeyID: certificate.AuthorityKeyId,
		validity: rpki.Validity{NotBefore: certificate.NotBefore, NotAfter: certificate.NotAfter},
	}
	if asns := certificate.Resources.ListASNs(1); len(asns) > 0 {
		parsed.ASN = asns[0]
	}
	return parsed
}

// listRouterCertificates returns, in order of file name, the unrevoked router certificates in the point of member asn.
func (c *certificateCache) listRouterCertificates(asn uint32, point pointVersion) (certificates []*routerCertificate) {
	stored, _ := c.entries.Load(asn)
	known, _ := stored.(parsedCertificates)
	parsed := parsedCertificates{}
	for _, instance := range point.instances {
		for _, name := range slices.Sorted(maps.Keys(instance.Manifest.Hashes)) {
			if path.Ext(name) != rpki.CertificateExtension {
				continue
			}
			hash := instance.Manifest.Hashes[name]
			certificate, isKnown := known[hash]
			if !isKnown {
				certificate = parseRouterCertificate(point.objects[point.uri+name])
			}
			parsed[hash] = certificate
			if certificate != nil && !instance.CRL.IsRevoked(certificate.serial) &&
				bytes.Equal(certificate.authorityKeyID, instance.Manifest.Certificate.AuthorityKeyId) {
				certificates = append(certificates, certificate)
			}
		}
	}
	c.entries.Store(asn, parsed)
	return certificates
}
