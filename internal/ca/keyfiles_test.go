package ca

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateFileRefusesUnknownVersionAndCorruption(t *testing.T) {
	file := &StateFile[[]int]{Path: filepath.Join(t.TempDir(), publicationFileName)}
	for content, expected := range map[string]string{`{"version": 2, "state": []}`: "format version 2",
		`{"version": 1, "sta`: "is corrupt"} {
		require.NoError(t, os.WriteFile(file.Path, []byte(content), 0o600))
		if _, err := file.LoadState(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func FuzzParseBackup(f *testing.F) {
	f.Add([]byte(`{"version": 1, "key": "", "members": {"../as1.pem": ""}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if content, err := parseBackup(data, 0); err == nil {
			for name := range content.Members {
				require.Equal(t, filepath.Base(name), name)
			}
		}
	})
}
