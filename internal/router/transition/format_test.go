package transition

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
)

// The router of the log received three signed routes, and again after their origin's rollover.
func TestLogOfTheFirstReleaseOpensWhole(t *testing.T) {
	reader := NewReader(bytes.NewReader(testutil.Must(os.ReadFile("testdata/v0.1.0/transitions.bin"))))
	prefixesByHop := map[Hop][]string{}
	var lastKind Kind
	record, err := reader.Next()
	for ; err == nil; record, err = reader.Next() {
		lastKind = record.Kind
		if route := record.Route; record.Kind == KindRoute && route.State == model.RouteValid {
			require.Len(t, route.Signatures, 1)
			prefixesByHop[route.Hops[0]] = append(prefixesByHop[route.Hops[0]], route.Prefix.String())
		}
	}
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, KindEnd, lastKind)
	require.Len(t, prefixesByHop, 2)
	for hop, prefixes := range prefixesByHop {
		require.EqualValues(t, 64500, hop.ASN)
		require.ElementsMatch(t, []string{"192.0.2.0/24", "198.51.100.0/24", "2001:db8::/32"}, prefixes)
	}
}
