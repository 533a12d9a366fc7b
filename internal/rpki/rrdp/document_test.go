package rrdp

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/rpki/publication"
)

func encodeDocument(t testing.TB, document *Document) []byte {
	var buffer bytes.Buffer
	if err := document.Encode(&buffer); err != nil {
		t.Fatal(err)
	}
	return buffer.Bytes()
}

func newExampleDelta(contentBytes int) *Document {
	return &Document{SessionID: "session", Serial: 2, Changes: []publication.Change{
		{URI: `rsync://host/"<&>.cer`, OldHash: "0a", Content: bytes.Repeat([]byte{0xfb}, contentBytes)},
		{URI: "rsync://host/withdrawn.cer", OldHash: "0b"},
	}}
}

func TestDecodeDocumentRefusesEveryTruncation(t *testing.T) {
	encoded := bytes.TrimSpace(encodeDocument(t, newExampleDelta(10)))
	for length := range encoded {
		if _, err := DecodeDocument(bytes.NewReader(encoded[:length])); err == nil {
			t.Fatalf("no error for %q", encoded[:length])
		}
	}
}

func TestDecodeDocumentLimitsElementSize(t *testing.T) {
	expected := newExampleDelta(MaxElementBytes / 2)
	if actual, err := DecodeDocument(bytes.NewReader(encodeDocument(t, expected))); !reflect.DeepEqual(actual, expected) {
		t.Errorf("round trip differs, with error %v", err)
	}
	if _, err := DecodeDocument(bytes.NewReader(encodeDocument(t, newExampleDelta(MaxElementBytes)))); err == nil ||
		!strings.Contains(err.Error(), "limit") {
		t.Errorf("error is %v, expected one about the limit", err)
	}
}

func TestDecodeDocumentAcceptsEquivalentXML(t *testing.T) {
	expected := &Document{Serial: 1, Changes: []publication.Change{{URI: "a", OldHash: "0a"}, {URI: "b", Content: []byte("Hello")}}}
	for _, text := range []string{"SGVsbG8=", "\n SGVs\r\n\tbG8=\n", "SG<!-- comment -->Vs<![CDATA[bG]]>8&#61;", "S&#71;VsbG8="} {
		encoded := `<?xml version="1.0"?><delta xmlns="` + namespace + `" version="1" serial="1">` +
			`<withdraw uri="a" hash="0A"/> <publish uri="b">` + text + `</publish></delta>`
		if actual, err := DecodeDocument(strings.NewReader(encoded)); !reflect.DeepEqual(actual, expected) {
			t.Errorf("text %q gives %+v and error %v", text, actual, err)
		}
	}
}

func FuzzDecodeDocument(f *testing.F) {
	f.Add(encodeDocument(f, newExampleDelta(10)))
	f.Add(encodeDocument(f, &Document{IsSnapshot: true}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected, err := DecodeDocument(bytes.NewReader(encoded))
		if err != nil {
			return
		}
		if actual, err := DecodeDocument(bytes.NewReader(encodeDocument(t, expected))); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("round trip gives %+v and error %v, expected %+v", actual, err, expected)
		}
	})
}

func BenchmarkDecodeDocument(b *testing.B) {
	document := &Document{}
	for range 1000 {
		document.Changes = append(document.Changes, newExampleDelta(2000).Changes[0])
	}
	encoded := encodeDocument(b, document)
	b.SetBytes(int64(len(encoded)))
	for b.Loop() {
		if _, err := DecodeDocument(bytes.NewReader(encoded)); err != nil {
			b.Fatal(err)
		}
	}
}
