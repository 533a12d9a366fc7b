package rpki

import (
	"cmp"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"time"
)

// ObjectTemplate describes the end-entity certificate of a manifest or ROA.
type ObjectTemplate struct {
	// Key is the end-entity key that signs the object. It must not be the CA's key.
	Key *rsa.PrivateKey
	// SerialNumber is drawn at random (159 bits) if nil.
	SerialNumber *big.Int
	// Validity also gives a manifest's thisUpdate and nextUpdate.
	Validity Validity
	// SigningTime is the start of Validity if it is zero.
	SigningTime time.Time
}

func (i *Issuer) signObject(
	name string, template ObjectTemplate, resources Resources, contentType objectID, content []byte,
) ([]byte, error) {
	if template.Key == nil {
		return nil, fmt.Errorf("signed object %q has no end-entity key", name)
	}
	fields, err := newCertificateFields(&template.Key.PublicKey, template.SerialNumber, template.Validity)
	if err != nil {
		return nil, err
	}
	addSubjectInfoAccess(fields, accessDescription{oidAccessSignedObject, i.Certificate.RepositoryURI + name})
	certificate, err := i.signCertificate(fields, resources)
	if err != nil {
		return nil, err
	}
	data := signedData{contentType: contentType, content: content, chain: []*x509.Certificate{certificate.Certificate},
		signingTime: cmp.Or(template.SigningTime, certificate.NotBefore)}
	der, err := data.signContent(template.Key)
	if err != nil {
		return nil, err
	}
	return der, checkSize(name, der, MaxObjectSize)
}

// parseSignedObject applies RFC 6488 section 3, except for path validation.
func parseSignedObject(der []byte, contentType objectID) (*Certificate, []byte, error) {
	certificate, data, err := parseSignedData(der, contentType)
	if err != nil {
		return nil, nil, err
	}
	return certificate, data.content, nil
}

func parseSignedData(der []byte, contentType objectID) (*Certificate, *signedData, error) {
	if err := checkSize("signed object", der, MaxObjectSize); err != nil {
		return nil, nil, err
	}
	data, err := verifySignedData(der, contentType)
	if err != nil {
		return nil, nil, err
	}
	certificate, err := newCertificate(data.chain[0])
	if err != nil {
		return nil, nil, err
	}
	if len(data.chain) != 1 || len(data.crls) > 0 || certificate.IsCA || certificate.IsRouter {
		return nil, nil, errors.New("signed object must embed exactly its own end-entity certificate and no CRL")
	}
	return certificate, data, nil
}
