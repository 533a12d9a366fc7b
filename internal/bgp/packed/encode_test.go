package packed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
)

func TestDefinitionFollowsAReferenceToTheSameSet(t *testing.T) {
	encoding := AppendSet(nil, []bgp.Prefix{{}})
	record := Record{
		Path: Path{Hops: []bgpsec.Hop{{ASN: 1}}, Template: []byte{0}}, Set: &Set{Hash: HashSet(encoding)},
		Attestations: make([]Attestation, 1), IsResign: true,
	}
	var encoder Encoder
	messages := encoder.Append(nil, &record)
	record.Set.Encoding = encoding
	record.IsResign = false
	messages = encoder.Append(encoder.Append(messages, &record), &record)
	var message Message
	require.NoError(t, message.Parse(messages[len(bgp.BeginExtension(nil, 0)):]))
	require.Equal(t, encoding, message.Sets[message.Items[1].Set].Encoding)
	require.Len(t, message.Sets, 2)
}
