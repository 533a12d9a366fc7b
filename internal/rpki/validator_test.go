package rpki

import (
	"bytes"
	"crypto/ecdsa"
	"maps"
	"slices"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
)

// testTree is a validator over a trust anchor and two members with one router key and one ROA each.
type testTree struct {
	*Validator
	anchor  *testCA
	members [2]*testCA
	routers [2]*Certificate
}

func newTestTree(t testing.TB) *testTree {
	anchor := newTestAnchor()
	tree := &testTree{Validator: testutil.Must(NewValidator(NewTAL(anchor.Certificate), anchor.Certificate.Raw)), anchor: anchor}
	for index, prefix := range parsePrefixes("10.0.0.0/24", "10.1.0.0/24") {
		member := anchor.addMember(index, 365*day)
		tree.members[index] = member
		tree.routers[index] = member.addRouter(90 * day)
		member.addROA("a.roa", 90*day, prefix)
		tree.publishFiles(member)
	}
	tree.publishFiles(anchor)
	result := tree.Validate(testStart)
	expectKeys(t, result, tree.routers[:]...)
	expectProblems(t, result, nil)
	return tree
}

func (tree *testTree) publishFiles(ca *testCA) {
	ca.reissueManifest(makeValidity(7*day), makeValidity(7*day))
	tree.putFiles(ca, ca.files)
}

func (tree *testTree) putFiles(ca *testCA, files map[string][]byte) {
	for name, content := range files {
		tree.PutObject(ca.Certificate.RepositoryURI+name, content)
	}
}

func expectKeys(t testing.TB, result *Result, expected ...*Certificate) {
	t.Helper()
	if len(result.RouterKeys) != len(expected) {
		t.Fatalf("result has %d keys; expected %d (problems: %v)", len(result.RouterKeys), len(expected), result.Problems)
	}
	for _, certificate := range expected {
		if !slices.ContainsFunc(result.RouterKeys, func(key RouterKey) bool {
			return key.SKI == certificate.SKI && certificate.Resources.ContainsASN(key.ASN) &&
				bytes.Equal(key.SPKI[:], certificate.RawSubjectPublicKeyInfo)
		}) {
			t.Errorf("key %X is missing", certificate.SKI)
		}
	}
}

func expectProblems(t testing.TB, result *Result, degradedASNs []uint32, kinds ...ProblemKind) {
	t.Helper()
	if !slices.Equal(result.DegradedASNs, degradedASNs) ||
		!slices.EqualFunc(result.Problems, kinds, func(problem Problem, kind ProblemKind) bool { return problem.Kind == kind }) {
		t.Errorf("degraded ASNs %v, problems %v; expected %v, %v", result.DegradedASNs, result.Problems, degradedASNs, kinds)
	}
}

func TestKeyChangeReusesROAsAndUnchangedObjects(t *testing.T) {
	tree := newTestTree(t)
	before := tree.Validate(testStart)
	if before.KeysChanged || before.ROAsChanged || len(before.ROAs) != 2 {
		t.Fatalf("unexpected result without a change: %+v", before)
	}
	state := tree.root.children[makeAuthorityID(tree.members[0].Certificate)]
	checked := state.accepted.findObject("a.roa")

	tree.members[0].revokeCertificate(tree.routers[0])
	replacement := tree.members[0].addRouter(day)
	tree.publishFiles(tree.members[0])
	after := tree.Validate(testStart)
	expectKeys(t, after, replacement, tree.routers[1])
	expectKeys(t, before, tree.routers[:]...)
	if !after.KeysChanged || after.ROAsChanged || &after.ROAs[0] != &before.ROAs[0] || state.accepted.findObject("a.roa") != checked {
		t.Error("a key change was not reported, or it copied or revalidated the ROAs")
	}
}

func TestDuplicateCertificatesYieldOneKeyWithLatestExpiry(t *testing.T) {
	tree := newTestTree(t)
	member := tree.members[0]
	member.files["duplicate.cer"] = testutil.Must(member.IssueRouterCertificate(tree.routers[0].PublicKey.(*ecdsa.PublicKey),
		RouterTemplate{Validity: makeValidity(day), ASN: 64500})).Raw
	for _, expected := range []time.Duration{7 * day, day} {
		tree.publishFiles(member)
		result := tree.Validate(testStart)
		expectKeys(t, result, tree.routers[:]...)
		if actual := result.RouterKeys[0].ExpiresAt.Sub(testStart); actual != expected {
			t.Errorf("key lifetime is %s; expected %s", actual, expected)
		}
		member.revokeCertificate(tree.routers[0])
	}
}

func TestBadChildCostsSiblingsNothing(t *testing.T) {
	for name, damageMember := range map[string]func(*testTree){
		"revoked":   func(tree *testTree) { tree.anchor.revokeCertificate(tree.members[0].Certificate) },
		"expired":   func(tree *testTree) { tree.anchor.addMember(0, time.Second) },
		"overclaim": func(tree *testTree) { tree.anchor.addMemberWithResources(0, day, NewResources([]uint32{1}, nil)) },
		"malformed": func(tree *testTree) {
			tree.anchor.files[FormatFileName(tree.members[0].Certificate.SKI, CertificateExtension)] = []byte{0x30, 0}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tree := newTestTree(t)
			damageMember(tree)
			tree.publishFiles(tree.anchor)
			result := tree.Validate(testStart.Add(time.Hour))
			expectKeys(t, result, tree.routers[1])
			if len(result.ROAs) != 1 || result.ROAs[0].ASN != 64501 || len(result.Problems) == 0 ||
				slices.Contains(result.DegradedASNs, 64501) {
				t.Errorf("unexpected result %+v", result)
			}
		})
	}
}

func TestMemberCannotAffectAnotherMember(t *testing.T) {
	tree := newTestTree(t)
	member, sibling := tree.members[0], tree.members[1]
	forged := *member.Certificate
	forged.Resources = NewAllResources()
	issuer := Issuer{member.Key, &forged, member.CertificateURI}
	member.files["overclaim.cer"] = testutil.Must(issuer.IssueRouterCertificate(tree.routers[0].PublicKey.(*ecdsa.PublicKey),
		RouterTemplate{Validity: makeValidity(day), ASN: 64501})).Raw
	member.files["copied.roa"] = sibling.files["a.roa"]
	for name, target := range map[string]*testCA{"loop.cer": member, "sibling.cer": sibling} {
		member.files[name] = testutil.Must(member.IssueCACertificate(target.Key.Public(), CATemplate{
			Validity: makeValidity(day), Resources: member.Certificate.Resources, RepositoryURI: target.Certificate.RepositoryURI,
		})).Raw
	}
	tree.publishFiles(member)
	result := tree.Validate(testStart)
	expectKeys(t, result, tree.routers[:]...)
	if result.ROAsChanged || slices.Contains(result.DegradedASNs, 64501) {
		t.Errorf("unexpected result %+v", result)
	}
}

func TestMalformedObjectIsRejectedAlone(t *testing.T) {
	tree := newTestTree(t)
	member := tree.members[0]
	corrupted := slices.Clone(tree.routers[0].Raw)
	corrupted[len(corrupted)-1] ^= 1
	maps.Copy(member.files, map[string][]byte{
		"empty.cer": {}, "truncated.cer": corrupted[:100], "signature.cer": corrupted, "certificate.roa": tree.routers[0].Raw,
		"unknown.asa": {1},
	})
	tree.publishFiles(member)
	result := tree.Validate(testStart)
	expectKeys(t, result, tree.routers[:]...)
	expectProblems(t, result, nil, slices.Repeat([]ProblemKind{ProblemObject}, 5)...)
}

func TestInconsistentFetchKeepsLastCompleteSet(t *testing.T) {
	const roaURI = testBaseURI + "as64500/a.roa"
	for name, damageFiles := range map[string]func(tree *testTree, earlier map[string][]byte){
		"missing file":     func(tree *testTree, _ map[string][]byte) { tree.DeleteObject(roaURI) },
		"wrong hash":       func(tree *testTree, _ map[string][]byte) { tree.PutObject(roaURI, []byte{1}) },
		"missing manifest": func(tree *testTree, _ map[string][]byte) { tree.DeleteObject(tree.members[0].Certificate.ManifestURI) },
		"lower number":     func(tree *testTree, earlier map[string][]byte) { tree.putFiles(tree.members[0], earlier) },
		"reused number": func(tree *testTree, _ map[string][]byte) {
			tree.members[0].number--
			tree.publishFiles(tree.members[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			tree := newTestTree(t)
			member := tree.members[0]
			earlier := maps.Clone(member.files)
			added := member.addRouter(90 * day)
			member.reissueManifest(makeValidity(day), makeValidity(day))
			tree.putFiles(member, member.files)
			tree.Validate(testStart)

			damageFiles(tree, earlier)
			result := tree.Validate(testStart)
			expectKeys(t, result, tree.routers[0], added, tree.routers[1])
			expectProblems(t, result, []uint32{64500}, ProblemFallback)

			result = tree.Validate(testStart.Add(day))
			expectKeys(t, result, tree.routers[1])
			expectProblems(t, result, []uint32{64500}, ProblemRejected)

			tree.publishFiles(member)
			result = tree.Validate(testStart.Add(day))
			expectKeys(t, result, tree.routers[0], added, tree.routers[1])
			expectProblems(t, result, nil)
		})
	}
}

func TestEmptySnapshotKeepsKeys(t *testing.T) {
	tree := newTestTree(t)
	tree.ReplaceObjects(nil)
	result := tree.Validate(testStart)
	expectKeys(t, result, tree.routers[:]...)
	expectProblems(t, result, []uint32{64500, 64501}, ProblemFallback, ProblemFallback, ProblemFallback)
}

func TestKeyLeavesAtEarliestExpiryAlongChain(t *testing.T) {
	short, long := makeValidity(day), makeValidity(7*day)
	for name, shortenLifetime := range map[string]func(*testTree){
		"member manifest": func(tree *testTree) { tree.members[0].reissueManifest(short, long) },
		"member CRL":      func(tree *testTree) { tree.members[0].reissueManifest(long, short) },
		"anchor manifest": func(tree *testTree) { tree.anchor.reissueManifest(short, long) },
		"anchor CRL":      func(tree *testTree) { tree.anchor.reissueManifest(long, short) },
		"member certificate": func(tree *testTree) {
			tree.anchor.addMember(0, day)
			tree.anchor.reissueManifest(long, long)
		},
		"anchor certificate": func(tree *testTree) {
			template := CATemplate{Validity: short, Resources: NewAllResources(), RepositoryURI: testBaseURI + "ta/"}
			testutil.Must(0, tree.SetTrustAnchor(testutil.Must(IssueTrustAnchor(tree.anchor.Key, template)).Raw))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tree := newTestTree(t)
			shortenLifetime(tree)
			tree.putFiles(tree.anchor, tree.anchor.files)
			tree.putFiles(tree.members[0], tree.members[0].files)
			result := tree.Validate(short.NotAfter.Add(-time.Second))
			expectKeys(t, result, tree.routers[:]...)
			if expiresAt := result.RouterKeys[0].ExpiresAt; !expiresAt.Equal(short.NotAfter) ||
				!result.NextValidationAt.Equal(short.NotAfter) {
				t.Errorf("key expires at %s, next validation at %s; expected %s", expiresAt, result.NextValidationAt, short.NotAfter)
			}
			result = tree.Validate(short.NotAfter)
			if !result.KeysChanged || !result.ROAsChanged || slices.ContainsFunc(result.RouterKeys, func(key RouterKey) bool {
				return key.ASN == 64500
			}) {
				t.Errorf("key or ROA outlived its chain: %+v", result)
			}
		})
	}
}

func TestPrematureObjectsDegradeTheirNetworkUntilValid(t *testing.T) {
	tree := newTestTree(t)
	member := tree.members[0]
	future := Validity{testStart.Add(time.Minute), testStart.Add(day)}
	added := testutil.Must(member.IssueRouterCertificate(tree.routers[1].PublicKey.(*ecdsa.PublicKey),
		RouterTemplate{Validity: Validity{testStart.Add(time.Hour), future.NotAfter}, ASN: 64500}))
	member.files["added.cer"] = added.Raw
	member.reissueManifest(future, future)
	tree.putFiles(member, member.files)

	result := tree.Validate(testStart)
	expectProblems(t, result, []uint32{64500}, ProblemFallback)
	result = tree.Validate(result.NextValidationAt)
	expectKeys(t, result, tree.routers[:]...)
	expectProblems(t, result, []uint32{64500}, ProblemObject)
	result = tree.Validate(result.NextValidationAt)
	expectKeys(t, result, tree.routers[0], added, tree.routers[1])
	expectProblems(t, result, nil)
}
