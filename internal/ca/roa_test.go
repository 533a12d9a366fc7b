package ca

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const testASN = 64500

func TestROAFileErrorsNameTheLine(t *testing.T) {
	for _, line := range []string{"10.0.0.1/8", "10.0.0.0/8 7", "10.0.0.0/8 33", "10.0.0.0/8 0", "10.0.0.0/8 8 -1", "10.0.0.0/8 8 1 1",
		"text"} {
		path := filepath.Join(t.TempDir(), "roas.txt")
		require.NoError(t, os.WriteFile(path, []byte("# comment\r\n2001:db8::/32 48 64501\r\n"+line), 0o600))
		_, err := ReadROAFile(path, testASN)
		if err == nil || !strings.HasPrefix(err.Error(), path+":3: ") {
			t.Errorf("error for %.20q is %v, expected one for line 3", line, err)
		}
	}
}

func FuzzParseROAFields(f *testing.F) {
	f.Add("10.0.0.0/8 24 64501")
	f.Fuzz(func(t *testing.T, line string) {
		payload, err := parseROAFields(strings.Split(line, " "), testASN)
		if err == nil && (int(payload.MaxLength) < payload.Prefix.Bits() || int(payload.MaxLength) > payload.Prefix.Addr().BitLen()) {
			t.Errorf("accepted the invalid payload %+v", payload)
		}
	})
}
