package fallback

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
)

func createKeys(start, count int) (keys []model.KeyID) {
	for index := range count {
		keys = append(keys, model.KeyID{ASN: uint32(start + index), SKI: model.SKI{1, 19: byte(index)}})
	}
	return keys
}

func applyMessages(set MissingKeys, messages []byte) error {
	for len(messages) > 0 {
		length := binary.BigEndian.Uint16(messages[16:])
		if err := set.ApplyMessage(messages[bgp.HeaderLength+4 : min(length, 4096)]); err != nil {
			return err
		}
		messages = messages[length:]
	}
	return nil
}

func TestMessagesReplaceAFullSetAndRefuseALargerOne(t *testing.T) {
	set := MissingKeys{}
	for _, keys := range [][]model.KeyID{createKeys(9000, MaxKeyCount), createKeys(1, MaxKeyCount), nil} {
		require.NoError(t, applyMessages(set, AppendMissingKeys(nil, set.ListKeys(), keys)))
		require.Equal(t, keys, set.ListKeys())
	}
	assert.ErrorContains(t, applyMessages(set, AppendMissingKeys(nil, nil, createKeys(1, MaxKeyCount+1))), "more than 4096 keys")
	assert.ErrorContains(t, set.ApplyMessage([]byte{1}), "has 1 bytes")
	assert.ErrorContains(t, set.ApplyMessage([]byte{2, recordLength - 1: 0}), "action 2")
}

func FuzzMissingKeys(f *testing.F) {
	f.Add(AppendMissingKeys(nil, createKeys(1, 2), createKeys(2, 3))[bgp.HeaderLength+4:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if set, copied := (MissingKeys{}), (MissingKeys{}); set.ApplyMessage(body) == nil {
			require.NoError(t, applyMessages(copied, AppendMissingKeys(nil, nil, set.ListKeys())))
			require.Equal(t, set, copied)
		}
	})
}
