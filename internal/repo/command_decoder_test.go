package repo

import (
	"bytes"
	"encoding/gob"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
)

func TestReusedDecoderEqualsANewOne(t *testing.T) {
	otherRelease := bytes.NewBuffer([]byte{initialFormatVersion})
	require.NoError(t, gob.NewEncoder(otherRelease).Encode(struct{ ASN uint32 }{7}))
	records := [][]byte{nil, otherRelease.Bytes()}
	for _, length := range []int{70_000, 0, 100, 300} {
		record := &api.MemberRecord{Sequence: 1, Content: bytes.Repeat([]byte{1}, length)}
		records = append(records, testutil.Must(encodeRecord(&command{ASN: 1, Record: record})))
	}
	valid := testutil.Must(encodeRecord(&command{EndsRepublication: true}))
	records = append(records, valid, valid[:len(valid)-1], valid[:20], valid[:1], []byte{maxFormatVersion + 1})

	var decoder commandDecoder
	for index, data := range append(records, records...) {
		expected, expectedErr := decodeRecord[command](data)
		actual, err := decoder.decodeCommand(data)
		require.Equal(t, expectedErr == nil, err == nil, "record %d: %v", index, err)
		if err == nil {
			assert.Equal(t, expected, actual)
		}
	}
	assert.Len(t, decoder.decoders, 2)
}
