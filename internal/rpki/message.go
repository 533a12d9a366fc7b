package rpki

import (
	"crypto"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// Message is a publication protocol message whose signature matches Chain[0].
type Message struct {
	// Content is the XML document.
	Content []byte
	// Chain holds the signer's certificate, then the other embedded
	// certificates. The caller decides whether it trusts them.
	Chain []*x509.Certificate
	// SigningTime is zero if the message does not state one.
	SigningTime time.Time
}

// SignMessage wraps the XML document content in CMS as RFC 8181 section 2
// requires. signer is an RSA or ECDSA key, chain starts with its certificate,
// and crls are DER-encoded CRLs to embed.
func SignMessage(content []byte, signer crypto.Signer, chain []*x509.Certificate, signingTime time.Time, crls ...[]byte) ([]byte, error) {
	if len(chain) == 0 || len(chain) > maxCMSCertificateCount {
		return nil, fmt.Errorf("chain has %d certificates; expected 1 to %d", len(chain), maxCMSCertificateCount)
	}
	data := signedData{contentType: oidContentXML, content: content, chain: chain, crls: slices.Concat(crls...), signingTime: signingTime}
	der, err := data.signContent(signer)
	if err != nil {
		return nil, err
	}
	return der, checkSize("CMS message", der, MaxMessageSize)
}

// VerifyMessage unwraps a CMS message and verifies its signature with the
// embedded signer certificate. It does not validate that certificate.
func VerifyMessage(der []byte) (*Message, error) {
	if err := checkSize("CMS message", der, MaxMessageSize); err != nil {
		return nil, err
	}
	data, err := verifySignedData(der, oidContentXML)
	if err != nil {
		return nil, err
	}
	return &Message{Content: data.content, Chain: data.chain, SigningTime: data.signingTime}, nil
}
