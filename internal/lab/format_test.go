package lab

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestInitWritesTheSignatureFormatOfEachNetwork(t *testing.T) {
	for format, expectedCount := range map[model.SignatureFormat]int{model.FormatBGPsec: 0, FormatMixed: 6, model.FormatPacked: 12} {
		options := InitOptions{TopologyOptions: TopologyOptions{Preset: "small", Seed: 1, PrefixCount: 50}, Cycle: time.Second}
		options.AllSigning = true
		options.SignatureFormat = format
		m, err := Init(t.Context(), filepath.Join(t.TempDir(), "lab"), options, nil)
		require.NoError(t, err)
		require.Len(t, ListSigningRouters(m), 24)
		packedASNs := map[uint32]bool{}
		for _, node := range ListSigningRouters(m) {
			text, err := os.ReadFile(m.ResolvePath(node.ConfigFile))
			require.NoError(t, err)
			// The previous release refuses the setting, so bgpsec must not write it.
			require.Equal(t, node.Packed, strings.Contains(string(text), "signature_format"), node.ID)
			if node.Packed {
				packedASNs[node.ASN] = true
			}
		}
		require.Len(t, packedASNs, expectedCount, format)
	}
}

func TestInvalidFormatOptionsAreRefused(t *testing.T) {
	for message, options := range map[string]FormatOptions{
		`"compact" is invalid`: {SignatureFormat: "compact"},
		"257 exceeds 256":      {SignatureFormat: model.FormatPacked, MaxSetSize: 257},
		"does not apply":       {SignatureFormat: model.FormatBGPsec, MaxSetSize: 6},
	} {
		require.ErrorContains(t, options.Validate(), message)
	}
}
