package inventory

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestLabOfTheFirstReleaseOpensWhole(t *testing.T) {
	lab, err := Load("testdata/v0.1.0")
	require.NoError(t, err)
	require.JSONEq(t, string(testutil.Must(os.ReadFile(lab.ResolvePath(FileName)))), string(testutil.Must(json.Marshal(lab))))

	var encoded strings.Builder
	for _, record := range testutil.Must(lab.ReadFaults()) {
		require.NoError(t, json.NewEncoder(&encoded).Encode(record))
	}
	require.Equal(t, string(testutil.Must(os.ReadFile(lab.ResolvePath(faultLogName)))), encoded.String())
}
