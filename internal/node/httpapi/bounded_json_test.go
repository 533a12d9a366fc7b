package httpapi

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func containsLongArray(value any) bool {
	switch value := value.(type) {
	case []any:
		return len(value) > MaxArrayLength || slices.ContainsFunc(value, containsLongArray)
	case map[string]any:
		for _, element := range value {
			if containsLongArray(element) {
				return true
			}
		}
	}
	return false
}

// FuzzHasLongArray replaces each $ with one element fewer than the limit.
func FuzzHasLongArray(f *testing.F) {
	for _, seed := range []string{`[$0]`, `[$0,0]`, `{"a":[[$0],[$0]]}`, `["$$\"]"]`, `["\\",$0]`, `[{"a":1,"b":[$0,{}]}]`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, template string) {
		text := []byte(strings.Replace(template, "$", strings.Repeat("0,", MaxArrayLength-1), 4))
		var value any
		if json.Unmarshal(text, &value) == nil {
			actual := hasLongArray(text, MaxArrayLength)
			// A repeated name hides a member from value.
			require.True(t, actual == containsLongArray(value) || actual && strings.Count(template, ":") > 1)
		}
	})
}
