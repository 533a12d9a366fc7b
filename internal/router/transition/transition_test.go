package transition

import (
	"bytes"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/model"
)

var exampleRoutes = []Route{
	{
		Prefix: netip.MustParsePrefix("2001:db8::1/128"), Peer: "north", PreviousState: model.RouteValid, State: model.RoutePending,
		Cause: CauseKeyAdded, SignaturesOnly: true, WasUsable: true, Usable: true,
		Hops: []Hop{{ASN: 64500, PCount: 2, SKI: [20]byte{7}}}, Signatures: [][64]byte{{1, 2}},
	},
	{Prefix: netip.MustParsePrefix("0.0.0.0/0"), State: model.RouteLocal, Cause: CauseDump, Retained: true, Signatures: [][64]byte{}},
}

func encodeExample() []byte {
	var encoder Encoder
	encoder.SetTime(time.Unix(5, 6))
	encoder.AppendEvent(KindStart, &Event{Router: "r1"})
	encoder.AppendRoute(KindRoute, &exampleRoutes[0], 9)
	encoder.AppendRoute(KindBest, &exampleRoutes[1], 0)
	return encoder.TakeChunks(nil)
}

func countRecords(data []byte) (count int, err error) {
	for reader := NewReader(bytes.NewReader(data)); ; count++ {
		if _, err := reader.Next(); err != nil {
			return count, err
		}
	}
}

func TestRecordsOfSuccessiveProcessesRoundTrip(t *testing.T) {
	reader := NewReader(bytes.NewReader(bytes.Repeat(encodeExample(), 2)))
	for range 2 {
		if record, err := reader.Next(); err != nil || record.Event.Router != "r1" || !record.Time.Equal(time.Unix(5, 6)) {
			t.Fatalf("start record = %+v, %v", record, err)
		}
		for _, expected := range exampleRoutes {
			if record, err := reader.Next(); err != nil || !reflect.DeepEqual(record.Route, expected) {
				t.Fatalf("record = %+v, %v; expected route %+v", record, err, expected)
			}
		}
	}
}

func TestOpenLogRemovesIncompleteChunk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	chunk := encodeExample()
	for length := range chunk {
		if err := os.WriteFile(path, append(encodeExample(), chunk[:length]...), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := OpenLog(path)
		if err != nil {
			t.Fatal(err)
		}
		_, writeErr := file.Write(chunk)
		data, readErr := os.ReadFile(path)
		if count, err := countRecords(data); count != 6 || !errors.Is(err, io.EOF) || errors.Join(writeErr, readErr, file.Close()) != nil {
			t.Fatalf("cut at %d bytes: %d records, %v; expected 6 and EOF", length, count, err)
		}
	}
}

func TestOpenLogLeavesOtherFilesAlone(t *testing.T) {
	newer := encodeExample()
	newer[3]++
	for expected, content := range map[string][]byte{"format version 2": newer, "not a transition log": []byte("asn = 64500\n")} {
		path := filepath.Join(t.TempDir(), "log")
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := OpenLog(path)
		if data, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), expected) || !bytes.Equal(data, content) {
			t.Errorf("error = %v, expected %q and an unchanged file", err, expected)
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add(encodeExample()[chunkHeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		encoder := Encoder{buffer: append(encodeExample()[:chunkHeaderSize], payload...)}
		for _, data := range [][]byte{payload, encoder.TakeChunks(nil)} {
			if count, _ := countRecords(data); count > len(payload) {
				t.Fatalf("%d records from %d bytes", count, len(payload))
			}
		}
	})
}
