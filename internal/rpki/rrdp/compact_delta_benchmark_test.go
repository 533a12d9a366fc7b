package rrdp

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"maps"
	"math/big"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/rpki"
)

// BenchmarkDecodeOrder decodes what 200 members publish for an order: two more router certificates, a CRL and a manifest each.
func BenchmarkDecodeOrder(b *testing.B) {
	const memberCount = 200
	key, objectKey := testutil.Must(rpki.GenerateKey()), testutil.Must(rpki.GenerateKey())
	validity := rpki.Validity{NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour)}
	mirror, merged := map[string][]byte{}, &MergedDelta{SessionID: "session", Serial: 1}
	for asn := uint32(1); asn <= memberCount; asn++ {
		uri := fmt.Sprintf("rsync://repository.example/repo/as%d/", asn)
		issuer := rpki.Issuer{Key: key, CertificateURI: uri + "ca.cer", Certificate: testutil.Must(rpki.IssueTrustAnchor(key,
			rpki.CATemplate{Validity: validity, Resources: rpki.NewAllResources(), RepositoryURI: uri}))}
		files, versions := map[string][]byte{}, [2]map[string][]byte{{}, {}}
		for index, routerCount := range []int{4, 2} {
			for range routerCount {
				certificate := testutil.Must(issuer.IssueRouterCertificate(&testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)).PublicKey,
					rpki.RouterTemplate{Validity: validity, ASN: asn}))
				files[rpki.FormatFileName(certificate.SKI, rpki.CertificateExtension)] = certificate.Raw
			}
			number := big.NewInt(int64(index))
			files[issuer.GetCRLName()] = testutil.Must(issuer.IssueCRL(number, validity, nil))
			files[issuer.GetManifestName()] = testutil.Must(issuer.IssueManifest(number, files,
				rpki.ObjectTemplate{Key: objectKey, Validity: validity}))
			for name, content := range files {
				versions[index][uri+name] = content
			}
		}
		maps.Copy(mirror, versions[0])
		merged.Parts = append(merged.Parts, PrepareDelta(versions[0], versions[1]))
	}
	var text, blocks bytes.Buffer
	testutil.Must(0, merged.Encode(&text))
	testutil.Must(0, CompactDelta{merged}.Encode(&blocks))
	b.Run("xml", func(b *testing.B) {
		for b.Loop() {
			testutil.Must(DecodeDocument(bytes.NewReader(text.Bytes())))
		}
		b.ReportMetric(float64(text.Len())/memberCount, "bytes/member")
	})
	b.Run("compact", func(b *testing.B) {
		for b.Loop() {
			testutil.Must(decodeCompactDelta(bytes.NewReader(blocks.Bytes()), mirror))
		}
		b.ReportMetric(float64(blocks.Len())/memberCount, "bytes/member")
	})
}
