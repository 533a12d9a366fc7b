package checker

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"math/big"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func TestP3InReplicas(t *testing.T) {
	directory := publication.FormatPointURI("host", 2)
	errRefused := errors.New("connection refused")
	for _, c := range []struct {
		name, expected string
		changeContent  func(*testLab, *ReplicaContent)
	}{
		{"complete", "", func(*testLab, *ReplicaContent) {}},
		{"certificate lost", "P3: is missing", func(l *testLab, c *ReplicaContent) { delete(c.Objects, directory+l.newKey.SKI.String()+".cer") }},
		{"revocation lost", "P3: not on the CRL", func(_ *testLab, c *ReplicaContent) { delete(c.Objects, directory+"a.crl") }},
		{"position behind", "P3: was acknowledged", func(_ *testLab, c *ReplicaContent) { c.Position.Serial-- }},
		{"acknowledged after the read", "", func(l *testLab, _ *ReplicaContent) { l.publishKey(501, 1); l.revokeKey(501, l.originKey) }},
		{"healthy replica does not serve", "P3: serves nothing", func(_ *testLab, c *ReplicaContent) { c.Err = errRefused }},
		{"replica is recovering", "still_converging", func(l *testLab, c *ReplicaContent) {
			l.addPartition(100, 499, scopeRepository, "replica:0")
			c.Err = errRefused
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			lab := newTestLab()
			lab.revokeKey(110, lab.oldKey)
			content := &ReplicaContent{
				NodeID: "replica:0", Period: Interval{makeTime(500), makeTime(500)}, Position: lab.position, Objects: map[string][]byte{},
			}
			signer := lab.ownKey.privateKey
			issuer := &x509.Certificate{KeyUsage: x509.KeyUsageCRLSign, SubjectKeyId: []byte{1}}
			for _, key := range []*testKey{lab.originKey, lab.newKey, lab.ownKey} {
				content.Objects[publication.FormatPointURI("host", key.ASN)+key.SKI.String()+".cer"] =
					testutil.Must(x509.CreateCertificate(rand.Reader, &x509.Certificate{SubjectKeyId: key.SKI[:]}, issuer,
						key.privateKey.Public(), signer))
			}
			entries := []x509.RevocationListEntry{{SerialNumber: big.NewInt(int64(lab.oldKey.SKI[0])), RevocationTime: makeTime(110)}}
			content.Objects[directory+"a.crl"] =
				testutil.Must(x509.CreateRevocationList(rand.Reader,
					&x509.RevocationList{Number: big.NewInt(1), RevokedCertificateEntries: entries}, issuer, signer))
			c.changeContent(lab, content)
			expectVerdict(t, EvaluateReplica(lab.buildHistory(), content), c.expected)
		})
	}
}
