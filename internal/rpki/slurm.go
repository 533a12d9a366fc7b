package rpki

import (
	"encoding/base64"
	"encoding/json"
	"fmt"

	"pathseal.example/pathseal/internal/model"
)

// EncodeSLURM returns a SLURM file (RFC 8416) that removes the router keys with the SKIs of keys, under any ASN.
// The RFC's skiEncoding is base64.RawURLEncoding.
func EncodeSLURM(keys []model.KeyID, skiEncoding *base64.Encoding) ([]byte, error) {
	filters := []any{}
	for _, key := range keys {
		filters = append(filters, map[string]string{
			"SKI":     skiEncoding.EncodeToString(key.SKI[:]),
			"comment": fmt.Sprintf("key %s of AS%d, revoked by the federation", key.SKI, key.ASN),
		})
	}
	return json.MarshalIndent(map[string]any{
		"slurmVersion":            1,
		"validationOutputFilters": map[string][]any{"prefixFilters": {}, "bgpsecFilters": filters},
		"locallyAddedAssertions":  map[string][]any{"prefixAssertions": {}, "bgpsecAssertions": {}},
	}, "", "  ")
}
