package ca

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestROAFileErrorsNameTheLine(t *testing.T) {
	for _, line := range []string{"10.0.0.1/8", "10.0.0.0/8 7", "10.0.0.0/8 33", "10.0.0.0/8 8 0", "10.0.0.0/8 8 1 1", "text"} {
		path := filepath.Join(t.TempDir(), "roas.txt")
		require.NoError(t, os.WriteFile(path, []byte("# comment\r\n2001:db8::/32 48 64501\r\n"+line), 0o600))
		_, err := readROAFile(path, testASN)
		if err == nil || !strings.HasPrefix(err.Error(), path+":3: ") {
			t.Errorf("error for %.20q is %v, expected one for line 3", line, err)
		}
	}
}

func TestRemovingOnePayloadReissuesFewROAs(t *testing.T) {
	var payloads []ROAConfig
	for index := range 60_000 {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index)}), 24)
		payloads = append(payloads, ROAConfig{Prefix: prefix, MaxLength: 24, ASN: testASN})
	}
	names, prefixCount := map[string]bool{}, 0
	for _, object := range groupROAs(slices.Concat(payloads, payloads[:10])) {
		names[object.name] = true
		prefixCount += len(object.prefixes)
	}
	changed := slices.DeleteFunc(groupROAs(payloads[1:]), func(object roaObject) bool { return names[object.name] })
	if prefixCount != len(payloads) || len(names) < 4 || len(changed) != 1 {
		t.Errorf("%d objects hold %d prefixes and %d changed, expected several, %d and 1", len(names), prefixCount, len(changed), len(payloads))
	}
}

func FuzzParseROAFields(f *testing.F) {
	f.Add("10.0.0.0/8 24 64501")
	f.Fuzz(func(t *testing.T, line string) {
		payload, err := parseROAFields(strings.Split(line, " "), testASN)
		if err == nil && (payload.ASN == 0 || payload.MaxLength < payload.Prefix.Bits() || payload.MaxLength > payload.Prefix.Addr().BitLen()) {
			t.Errorf("accepted the invalid payload %+v", payload)
		}
	})
}
