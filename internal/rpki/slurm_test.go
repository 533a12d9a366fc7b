package rpki

import (
	"bytes"
	"encoding/base64"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
)

func TestSLURMFileHasEveryRequiredMember(t *testing.T) {
	key := model.KeyID{ASN: 64500, SKI: model.SKI(bytes.Repeat([]byte{0xfb}, 20))}
	require.JSONEq(t, `{"slurmVersion": 1,
		"validationOutputFilters": {"prefixFilters": [], "bgpsecFilters": [
			{"SKI": "-_v7-_v7-_v7-_v7-_v7-_v7-_s", "comment": "key `+key.SKI.String()+` of AS64500, revoked by the federation"}]},
		"locallyAddedAssertions": {"prefixAssertions": [], "bgpsecAssertions": []}}`,
		string(testutil.Must(EncodeSLURM([]SLURMFilter{{key, true}}, base64.RawURLEncoding))))
	require.Contains(t, string(testutil.Must(EncodeSLURM([]SLURMFilter{{KeyID: key}}, base64.RawURLEncoding))), `"asn": `)
	require.Contains(t, string(testutil.Must(EncodeSLURM(nil, base64.RawURLEncoding))), `"bgpsecFilters": []`)
}
