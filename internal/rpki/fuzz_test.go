package rpki

import (
	"bytes"
	"maps"
	"math/big"
	"slices"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
)

func FuzzResources(f *testing.F) {
	for _, resources := range []Resources{NewAllResources(), newInheritedResources(),
		NewResources([]uint32{1, 2, 9}, parsePrefixes("10.0.1.0/24", "10.0.2.0/24", "2001:db8::/32"))} {
		extensions := resources.encodeExtensions()
		f.Add(extensions[0].Value, extensions[1].Value)
	}
	f.Fuzz(func(t *testing.T, addresses, asns []byte) {
		var first, second Resources
		if first.parseIPExtension(addresses) != nil || first.parseASExtension(asns) != nil {
			return
		}
		if extensions := first.encodeExtensions(); len(extensions) == 2 &&
			(second.parseIPExtension(extensions[0].Value) != nil || second.parseASExtension(extensions[1].Value) != nil ||
				!first.Equal(second)) {
			t.Error("resources do not round-trip")
		}
	})
}

// FuzzObject passes its input to every DER parser. A mutation that still has a
// valid signature must have left the signed bytes unchanged.
func FuzzObject(f *testing.F) {
	tree := newTestTree(f)
	member := tree.members[0]
	seeds := slices.AppendSeq(slices.Collect(maps.Values(member.files)), maps.Values(tree.anchor.files))
	manifest := testutil.Must(verifySignedData(member.files[member.GetManifestName()], oidContentManifest))
	for _, seed := range append(seeds, testutil.Must(SignMessage([]byte("<msg/>"), getTestKeys()[0], manifest.chain, testStart))) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, der []byte) {
		if certificate, err := ParseCertificate(der); err == nil && certificate.CheckIssuer(member.Certificate) == nil &&
			!bytes.Contains(slices.Concat(seeds...), certificate.RawTBSCertificate) {
			t.Error("an altered certificate verifies")
		}
		if crl, err := ParseCRL(der); err == nil && crl.CheckIssuer(member.Certificate) == nil && crl.Number.Cmp(big.NewInt(1)) != 0 {
			t.Error("an altered CRL verifies")
		}
		if manifest, err := ParseManifest(der); err == nil && len(manifest.Hashes) != 3 {
			t.Error("an altered manifest verifies")
		}
		if roa, err := ParseROA(der); err == nil && roa.ASN != 64500 {
			t.Error("an altered ROA verifies")
		}
		if message, err := VerifyMessage(der); err == nil && string(message.Content) != "<msg/>" {
			t.Error("an altered message verifies")
		}
	})
}

// FuzzContent reaches the manifest and ROA decoders, which a signature shields from FuzzObject.
func FuzzContent(f *testing.F) {
	member := newTestTree(f).members[0]
	f.Add(testutil.Must(ParseManifest(member.files[member.GetManifestName()])).encodeContent())
	f.Add(testutil.Must(ParseROA(member.files["a.roa"])).encodeContent())
	holder := &Certificate{Resources: NewAllResources()}
	f.Fuzz(func(t *testing.T, content []byte) {
		var manifest, manifestCopy Manifest
		if manifest.parseContent(content) == nil &&
			(manifestCopy.parseContent(manifest.encodeContent()) != nil || !maps.Equal(manifest.Hashes, manifestCopy.Hashes)) {
			t.Error("manifest does not round-trip")
		}
		if roa, roaCopy := (ROA{Certificate: holder}), (ROA{Certificate: holder}); roa.parseContent(content) == nil {
			slices.SortFunc(roa.Payloads, ROAPayload.Compare)
			if roaCopy.parseContent(roa.encodeContent()) != nil || !slices.Equal(roa.Payloads, roaCopy.Payloads) {
				t.Error("ROA does not round-trip")
			}
		}
	})
}

func FuzzTAL(f *testing.F) {
	f.Add(NewTAL(newTestAnchor().Certificate, "https://127.0.0.1/ta.cer").Marshal())
	f.Fuzz(func(t *testing.T, text []byte) {
		if tal, err := ParseTAL(text); err == nil && len(text) < MaxTALSize/2 {
			if decoded, err := ParseTAL(tal.Marshal()); err != nil || !bytes.Equal(decoded.SPKI, tal.SPKI) ||
				!slices.Equal(decoded.URIs, tal.URIs) {
				t.Errorf("TAL does not round-trip: %v", err)
			}
		}
	})
}
