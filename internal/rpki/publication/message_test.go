package publication

import (
	"crypto/tls"
	"errors"
	"reflect"
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/rpki"
)

func wrapElements(messageType, elements string) []byte {
	return []byte(`<msg xmlns="` + namespace + `" version="4" type="` + messageType + `">` + elements + `</msg>`)
}

const exampleElements = `
	<publish tag="a" uri="rsync://host/a.cer">
		SGVs bG8=
	</publish>
	<withdraw tag="b" uri="rsync://host/b.cer" hash="0A"/>`

func TestDecodeQueryAcceptsWhiteSpaceAndUpperCaseHashes(t *testing.T) {
	expected := Query{Changes: []Change{{URI: "rsync://host/a.cer", Content: []byte("Hello"), Tag: "a"},
		{URI: "rsync://host/b.cer", OldHash: "0a", Tag: "b"}}}
	if actual, err := DecodeQuery(wrapElements("query", exampleElements)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("query is %+v with error %v, expected %+v", actual, err, expected)
	}
}

func TestDecodeQueryRefusesMalformedInput(t *testing.T) {
	for name, document := range map[string][]byte{
		"reply":                 wrapElements("reply", ""),
		"no namespace":          []byte(`<msg version="4" type="query"/>`),
		"list among changes":    wrapElements("query", "<list/>"+exampleElements),
		"withdraw without hash": wrapElements("query", `<withdraw uri="a"/>`),
		"empty object":          wrapElements("query", `<publish uri="a"/>`),
		"invalid base64":        wrapElements("query", `<publish uri="a">?</publish>`),
		"too many bytes":        make([]byte, MaxMessageBytes+1),
		"too many elements":     wrapElements("query", strings.Repeat(`<withdraw hash="0"/>`, MaxElementCount+1)),
	} {
		if _, err := DecodeQuery(document); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestVerifyDocumentRequiresSignatureOfTLSPeer(t *testing.T) {
	federation := identitytest.NewFederation(t)
	signDocument := func(asn uint32) ([]byte, *tls.ConnectionState) {
		der, signErr := SignDocument(federation.IssueCredentials(asn, identity.RoleCA, "ca"), []byte("document"))
		message, err := rpki.VerifyMessage(der)
		if err := errors.Join(signErr, err); err != nil {
			t.Fatal(err)
		}
		return der, &tls.ConnectionState{PeerCertificates: message.Chain}
	}
	der, connection := signDocument(1)
	if actual, err := VerifyDocument(der, connection); string(actual) != "document" {
		t.Errorf("document is %q with error %v", actual, err)
	}
	_, otherConnection := signDocument(2)
	if _, err := VerifyDocument(der, otherConnection); !errors.Is(err, ErrSignerMismatch) {
		t.Errorf("error is %v, expected %v", err, ErrSignerMismatch)
	}
}

func FuzzDecodeQuery(f *testing.F) {
	f.Add(wrapElements("query", exampleElements))
	f.Add(wrapElements("query", "<list/>"))
	f.Fuzz(func(t *testing.T, document []byte) {
		expected, _ := DecodeQuery(document)
		for index := range expected.Changes {
			expected.Changes[index].Tag += "tag"
		}
		encoded, _ := EncodeQuery(expected)
		if actual, err := DecodeQuery(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("round trip gives %+v and error %v, expected %+v", actual, err, expected)
		}
	})
}

func FuzzDecodeReply(f *testing.F) {
	for _, elements := range []string{"", "<success/>", `<list uri="a" hash="0a"/>`,
		`<report_error error_code="xml_error"><error_text>text</error_text></report_error>`} {
		f.Add(wrapElements("reply", elements))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		expected, _ := DecodeReply(document)
		encoded, _ := EncodeReply(expected)
		if actual, err := DecodeReply(encoded); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("round trip gives %+v and error %v, expected %+v", actual, err, expected)
		}
	})
}

func FuzzParsePointURI(f *testing.F) {
	for _, directory := range []string{"ta/", "as64500/", "as0/", "as007/", "as4294967296/", "as1/child/"} {
		f.Add("rsync://host/repo/" + directory)
	}
	f.Fuzz(func(t *testing.T, uri string) {
		if host, asn, err := ParsePointURI(uri); err == nil && FormatPointURI(host, asn) != uri {
			t.Fatalf("%q is accepted as host %q and ASN %d", uri, host, asn)
		}
	})
}
