package bgp

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestPathKeysReplaceOnlyTheirOwnAttribute(t *testing.T) {
	communities := appendAttribute(nil, flagsOptionalTransitive, attributeCommunities, []byte{1, 2, 3, 4})
	transitive := ReplacePathKeys(ReplacePathKeys(communities, make([]byte, 480)), []byte{5})
	records, _ := GetPathKeys(transitive)
	assert.Equal(t, []byte{5}, records)
	assert.Equal(t, communities, ReplacePathKeys(transitive, nil))

	for _, value := range []string{"", "PSK", "other value"} {
		other := appendAttribute(nil, flagsOptionalTransitive, attributePathKeys, []byte(value))
		assert.Equal(t, other, ReplacePathKeys(other, nil))
		assert.Equal(t, other, ReplacePathKeys(other, []byte{5}))
	}
}
