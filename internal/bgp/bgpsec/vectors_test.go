package bgpsec

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pathseal.example/pathseal/internal/bgp"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

func readVectorFile(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("../../../../shared/vectors", name))
	if errors.Is(err, fs.ErrNotExist) && os.Getenv("CI") != "true" {
		t.Skipf("conformance data is not installed: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// parseVectorUpdate decodes body and checks that its BGPsec_PATH, if any,
// encodes to the same bytes.
func parseVectorUpdate(t *testing.T, body []byte) (update bgp.Update, path Path) {
	t.Helper()
	err := bgp.ParseUpdate(body, bgp.Encoding{FourByteASN: true, BGPsec: [bgp.FamilyCount]bool{true, true}}, &update)
	if err != nil || update.Malformed != nil {
		t.Fatalf("UPDATE %x: %v", body, errors.Join(err, update.Malformed))
	}
	if attribute := update.Attributes.BGPsecPath; attribute != nil {
		if err := ParsePath(attribute, &path); err != nil || !bytes.Equal(AppendPath(nil, path), attribute) {
			t.Fatalf("BGPsec_PATH %x does not round-trip: %v", attribute, err)
		}
	}
	return update, path
}

func TestRFC8208UpdatesValidate(t *testing.T) {
	var vectors struct {
		Keys []struct {
			ASN       uint32
			SKI       hexBytes
			PublicKey hexBytes `json:"public_key"`
		}
		Updates []struct {
			Prefix      string
			Message     hexBytes
			ASPath      []uint32   `json:"as_path"`
			ReceiverASN uint32     `json:"receiver_asn"`
			Digests     []hexBytes `json:"digests_origin_first"`
		}
	}
	if err := json.Unmarshal(readVectorFile(t, "rfc8208-updates.json"), &vectors); err != nil || len(vectors.Updates) == 0 {
		t.Fatalf("read %d UPDATEs: %v", len(vectors.Updates), err)
	}
	keys := map[Hop]*ecdsa.PublicKey{}
	for _, key := range vectors.Keys {
		publicKey, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), key.PublicKey)
		if err != nil {
			t.Fatal(err)
		}
		keys[Hop{ASN: key.ASN, PCount: 1, SKI: [skiLength]byte(key.SKI)}] = publicKey
	}
	for _, vector := range vectors.Updates {
		update, path := parseVectorUpdate(t, vector.Message[bgp.HeaderLength:])
		prefix := slices.Concat(update.Announced[:]...)[0]
		if asns := bgp.AppendASNs(nil, AppendASPath(nil, path.Hops)); prefix.String() != vector.Prefix || !slices.Equal(asns, vector.ASPath) {
			t.Fatalf("decoded %v via %v, expected %s via %v", prefix, asns, vector.Prefix, vector.ASPath)
		}
		input, offsets := AppendDigestInput(nil, nil, path, vector.ReceiverASN, prefix)
		for index, hop := range path.Hops {
			digest := sha256.Sum256(input[offsets[index]:])
			if expected := vector.Digests[len(path.Hops)-1-index]; !bytes.Equal(digest[:], expected) {
				t.Errorf("%v hop %d: digest is %x, expected %x", prefix, index, digest, expected)
			}
			if !ecdsa.VerifyASN1(keys[hop], digest[:], path.Signatures[index].AppendDER(nil)) {
				t.Errorf("%v hop %d: signature does not verify", prefix, index)
			}
		}
	}
}

// No message of the capture spans two packets, so a scan for headers finds all.
func TestCapturedUpdatesParse(t *testing.T) {
	capture := readVectorFile(t, "bgp-bgpsec.pcap")
	headerMarker := bytes.Repeat([]byte{0xff}, 16)
	signedCount := 0
	for ; bytes.Contains(capture, headerMarker); capture = capture[1:] {
		capture = capture[bytes.Index(capture, headerMarker):]
		if message, _, _ := bgp.SplitMessage(capture); message.Type == bgp.TypeUpdate {
			if _, path := parseVectorUpdate(t, message.Body); len(path.Signatures) > 0 {
				signedCount++
			}
		}
	}
	if signedCount == 0 {
		t.Fatal("the capture contains no signed UPDATE")
	}
	t.Logf("%d signed UPDATEs", signedCount)
}
