package rpki

import (
	"encoding/base64"
	"encoding/json"
	"fmt"

	"pathseal.example/pathseal/internal/model"
)

// SLURMFilter removes one router key: under any ASN if the federation has revoked it.
type SLURMFilter struct {
	model.KeyID
	IsByFederation bool
}

// EncodeSLURM returns a SLURM file (RFC 8416) that removes keys. The RFC's skiEncoding is base64.RawURLEncoding.
func EncodeSLURM(keys []SLURMFilter, skiEncoding *base64.Encoding) ([]byte, error) {
	filters := []any{}
	for _, key := range keys {
		filter := map[string]any{"SKI": skiEncoding.EncodeToString(key.SKI[:])}
		comment := fmt.Sprintf("key %s of AS%d, revoked", key.SKI, key.ASN)
		if key.IsByFederation {
			comment += " by the federation"
		} else {
			filter["asn"] = key.ASN
		}
		filter["comment"] = comment
		filters = append(filters, filter)
	}
	return json.MarshalIndent(map[string]any{
		"slurmVersion":            1,
		"validationOutputFilters": map[string][]any{"prefixFilters": {}, "bgpsecFilters": filters},
		"locallyAddedAssertions":  map[string][]any{"prefixAssertions": {}, "bgpsecAssertions": {}},
	}, "", "  ")
}
