package rpki

import (
	"maps"
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
)

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v; expected it to contain %q", err, expected)
	}
}

func TestCheckPublicationPoint(t *testing.T) {
	anchor := newTestAnchor()
	member := anchor.addMember(0, day)
	revoked := member.addRouter(day)
	member.revokeCertificate(revoked)
	member.addROA("a.roa", day, parsePrefixes("10.0.0.0/24", "2001:db8::/48")...)
	member.reissueManifest(makeValidity(day), makeValidity(day))

	point := testutil.Must(CheckPublicationPoint(member.files))
	if point.ManifestNumber.Int64() != 1 || point.CRLNumber.Int64() != 1 || len(point.RevokedSerials) != 1 ||
		point.RevokedSerials[0].Cmp(revoked.SerialNumber) != 0 {
		t.Errorf("unexpected summary %+v", point)
	}
	if err := point.CheckIssuer(member.Certificate); err != nil {
		t.Error(err)
	}
	expectError(t, point.CheckIssuer(anchor.Certificate), "as its issuer")

	for expected, mutate := range map[string]func(files map[string][]byte){
		"but missing":    func(files map[string][]byte) { delete(files, "a.roa") },
		"does not match": func(files map[string][]byte) { files["a.roa"] = []byte("changed") },
		"not listed":     func(files map[string][]byte) { files["b.roa"] = files["a.roa"] },
		"0 manifests":    func(files map[string][]byte) { delete(files, member.GetManifestName()) },
		"2 manifests":    func(files map[string][]byte) { files["b.mft"] = files[member.GetManifestName()] },
		"content type":   func(files map[string][]byte) { files[member.GetManifestName()] = files["a.roa"] },
		"the limit is":   func(files map[string][]byte) { files["a.roa"] = make([]byte, MaxObjectSize+1) },
	} {
		files := maps.Clone(member.files)
		mutate(files)
		_, err := CheckPublicationPoint(files)
		expectError(t, err, expected)
	}
}
