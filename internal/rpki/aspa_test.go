package rpki

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// draftASPAContent is the test vector of draft-ietf-sidrops-aspa-profile.
const draftASPAContent = "301ba0030201010203010000300f020300fbf0020300fbff020301000f"

func TestASPAContentMatchesDraftExample(t *testing.T) {
	expected := aspa.Record{Customer: 65536, Providers: []uint32{64496, 64511, 65551}}
	require.Equal(t, draftASPAContent, hex.EncodeToString(encodeASPAContent(expected)))
	require.Equal(t, expected, testutil.Must(parseASPAContent(testutil.Must(hex.DecodeString(draftASPAContent)))))
}

func TestParseASPAContentRefusesProfileViolations(t *testing.T) {
	for name, content := range map[string][]byte{
		"no version":         testutil.Must(hex.DecodeString("30080201013003020102")),
		"version 0":          testutil.Must(hex.DecodeString("300da0030201000201013003020102")),
		"negative provider":  testutil.Must(hex.DecodeString("300da00302010102010130030201ff")),
		"trailing byte":      testutil.Must(hex.DecodeString(draftASPAContent + "00")),
		"customer 0":         encodeASPAContent(aspa.Record{Providers: []uint32{2}}),
		"no provider":        encodeASPAContent(aspa.Record{Customer: 1}),
		"own provider":       encodeASPAContent(aspa.Record{Customer: 1, Providers: []uint32{1, 2}}),
		"descending":         encodeASPAContent(aspa.Record{Customer: 1, Providers: []uint32{3, 2}}),
		"duplicate":          encodeASPAContent(aspa.Record{Customer: 1, Providers: []uint32{2, 2}}),
		"AS 0 with a second": encodeASPAContent(aspa.Record{Customer: 1, Providers: []uint32{0, 2}}),
	} {
		_, err := parseASPAContent(content)
		require.Error(t, err, name)
	}
}

func TestParseASPARequiresExactlyTheCustomerInItsCertificate(t *testing.T) {
	content := encodeASPAContent(aspa.Record{Customer: 1, Providers: []uint32{3}})
	anchor := newTestAnchor()
	for _, resources := range []Resources{
		NewResources([]uint32{2}, nil), NewResources([]uint32{1, 2}, nil), NewResources([]uint32{1}, parsePrefixes("10.0.0.0/8")),
		newInheritedResources(),
	} {
		_, err := ParseASPA(testutil.Must(anchor.signObject("a.asa", makeObjectTemplate(makeValidity(day)), resources, oidContentASPA, content)))
		require.ErrorContains(t, err, "exactly the customer's ASN")
	}
}

func (c *testCA) addASPA(name string, validity Validity, record aspa.Record) {
	c.files[name] = testutil.Must(c.IssueASPA(name, record, makeObjectTemplate(validity)))
}

func TestValidatorMergesRevokesAndExpiresASPAs(t *testing.T) {
	tree := newTestTree(t)
	member := tree.members[0]
	member.addASPA("a.asa", makeValidity(day), aspa.Record{Customer: 64500, Providers: []uint32{0}})
	member.addASPA("b.asa", makeValidity(90*day), aspa.Record{Customer: 64500, Providers: []uint32{7, 9}})
	tree.publishFiles(member)
	result := tree.Validate(testStart)
	expectProblems(t, result, nil)
	require.Len(t, result.ROAs, 2)
	require.Equal(t, []aspa.Record{{Customer: 64500, Providers: []uint32{7, 9}}}, result.ASPAs.GetRecords())

	member.addRouter(90 * day)
	tree.publishFiles(member)
	require.Same(t, result.ASPAs, tree.Validate(testStart).ASPAs)

	member.revokeCertificate(testutil.Must(ParseASPA(member.files["b.asa"])).Certificate)
	tree.publishFiles(member)
	require.Equal(t, []aspa.Record{{Customer: 64500, Providers: []uint32{0}}}, tree.Validate(testStart).ASPAs.GetRecords())
	require.Nil(t, tree.Validate(testStart.Add(day)).ASPAs)
}

func TestValidatorRejectsASPAForAnotherMembersASN(t *testing.T) {
	tree := newTestTree(t)
	member := tree.members[0]
	overclaiming := *member
	overclaiming.Certificate = new(*member.Certificate)
	overclaiming.Certificate.Resources = NewAllResources()
	overclaiming.addASPA("a.asa", makeValidity(day), aspa.Record{Customer: 64501, Providers: []uint32{0}})
	tree.publishFiles(member)
	result := tree.Validate(testStart)
	expectProblems(t, result, nil, ProblemObject)
	require.Nil(t, result.ASPAs)
}

func FuzzASPAContent(f *testing.F) {
	f.Add(testutil.Must(hex.DecodeString(draftASPAContent)))
	f.Fuzz(func(t *testing.T, content []byte) {
		if record, err := parseASPAContent(content); err == nil {
			require.Equal(t, content, encodeASPAContent(record))
		}
	})
}
