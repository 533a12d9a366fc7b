package relay

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/identity"
)

func createCache(asn uint32, name string) identity.Identity {
	return identity.Identity{ASN: asn, Role: identity.RoleCache, Name: name}
}

var (
	federationCache = createCache(identity.FederationASN, "backup")
	testPath        = Path{federationCache, []NodeID{1}}
)

// splitMessages returns the subtype and the body of each message.
func splitMessages(t testing.TB, output []byte) (messages []bgp.Message) {
	for len(output) > 0 {
		message, length, err := bgp.SplitMessage(output)
		require.NoError(t, err)
		require.True(t, message.IsRelayExtension())
		require.LessOrEqual(t, length, bgp.MaxMessageLength)
		messages = append(messages, bgp.Message{Subtype: bgp.ExtensionSubtype(message.Body[2]), Body: message.Body[4:]})
		output = output[length:]
	}
	return messages
}

// transferOutput delivers one AppendOutput of sender.
func transferOutput(t testing.TB, sender, receiver *Multiplexer) (accepted []*Stream) {
	output := sender.AppendOutput(nil)
	require.Less(t, len(output), maxOutputLength+bgp.MaxMessageLength)
	for _, message := range splitMessages(t, output) {
		stream, err := receiver.ReceiveMessage(message.Subtype, message.Body)
		require.NoError(t, err)
		if stream != nil {
			accepted = append(accepted, stream)
		}
	}
	return accepted
}

func TestStreamsDeliverEveryByteInOrderUnderAnySchedule(t *testing.T) {
	type end struct {
		*Stream
		unwritten, expected []byte
	}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		var sides [2]Multiplexer
		var ends []*end
		for index := range 6 {
			opener, acceptor := &sides[index%2], &sides[1-index%2]
			contents := [2][]byte{make([]byte, random.IntN(3*requestWindow)), make([]byte, random.IntN(3*responseWindow))}
			for _, content := range contents {
				_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(content)
			}
			opened := opener.OpenStream(testPath)
			accepted := transferOutput(t, opener, acceptor)[0]
			require.Equal(t, testPath, accepted.Path)
			ends = append(ends, &end{opened, contents[0], contents[1]}, &end{accepted, contents[1], contents[0]})
		}
		for stepCount := 0; len(sides[0].streams)+len(sides[1].streams) > 0; stepCount++ {
			require.Less(t, stepCount, 100_000, "the streams make no progress")
			index := random.IntN(len(ends))
			current, buffer := ends[index], make([]byte, random.IntN(50_000))
			switch random.IntN(3) {
			case 0:
				length, _ := current.Write(current.unwritten[:min(len(buffer), len(current.unwritten))])
				current.unwritten = current.unwritten[length:]
			case 1:
				length, _ := current.Read(buffer)
				require.True(t, bytes.HasPrefix(current.expected, buffer[:length]))
				current.expected = current.expected[length:]
			default:
				transferOutput(t, &sides[index%2], &sides[1-index%2])
			}
			require.LessOrEqual(t, current.input.Len()+current.output.Len(), requestWindow+responseWindow)
			if len(current.unwritten)+len(current.expected) == 0 && len(ends[index^1].unwritten) == 0 {
				current.Close()
			}
		}
		for _, current := range ends {
			rest, err := io.ReadAll(current)
			require.NoError(t, err)
			require.True(t, bytes.Equal(current.expected, rest))
		}
		require.Equal(t, MaxStreamCount, sides[0].CountFreeStreams())
	}
}

func TestSmallResponsePassesASnapshotAndAStalledReader(t *testing.T) {
	var client, server Multiplexer
	client.OpenStream(testPath)
	urgent := client.OpenStream(testPath)
	accepted := transferOutput(t, &client, &server)
	length, err := accepted[0].Write(make([]byte, 2*responseWindow))
	require.NoError(t, err)
	require.Equal(t, responseWindow, length)
	for range 2 * responseWindow / maxOutputLength {
		_, err = accepted[1].Write([]byte{1})
		require.NoError(t, err)
		transferOutput(t, &server, &client)
		require.Equal(t, 1, urgent.input.Len())
		urgent.input.Reset()
	}
}

func TestViolationsAreErrors(t *testing.T) {
	encode := func(id streamID, payload []byte) []byte {
		return append(binary.BigEndian.AppendUint32(nil, uint32(id)), payload...)
	}
	request := appendPath(nil, testPath)
	for name, message := range map[string]bgp.Message{
		"short message":          {Subtype: SubtypeData, Body: []byte{0}},
		"unknown stream":         {Subtype: SubtypeData, Body: encode(7, nil)},
		"data beyond the window": {Subtype: SubtypeData, Body: encode(0, make([]byte, requestWindow+1))},
		"unearned credit":        {Subtype: SubtypeCredit, Body: encode(0, []byte{0, 0, 0, 1})},
		"repeated ID":            {Subtype: SubtypeOpen, Body: encode(0, request)},
		"receiver's ID":          {Subtype: SubtypeOpen, Body: encode(acceptedBit|1, request)},
		"trailing bytes":         {Subtype: SubtypeOpen, Body: append(encode(1, request), 0)},
		"too many hops":          {Subtype: SubtypeOpen, Body: encode(1, appendPath(nil, Path{federationCache, make([]NodeID, MaxHopCount+1)}))},
		"close with a payload":   {Subtype: SubtypeClose, Body: encode(0, []byte{0})},
	} {
		var server Multiplexer
		_, err := server.ReceiveMessage(SubtypeOpen, encode(0, request))
		require.NoError(t, err)
		_, err = server.ReceiveMessage(message.Subtype, message.Body)
		require.Error(t, err, name)
	}
	var server Multiplexer
	for id := range streamID(MaxStreamCount + 1) {
		_, err := server.ReceiveMessage(SubtypeOpen, encode(id, request))
		require.Equal(t, id == MaxStreamCount, err != nil)
	}
}

func TestRaisedLimitAppliesOnceThePeerHasIt(t *testing.T) {
	var client, server Multiplexer
	server.RaiseLimit()
	require.Equal(t, MaxStreamCount, client.CountFreeStreams())
	transferOutput(t, &server, &client)
	require.Equal(t, MaxStreamCount, server.CountFreeStreams())
	acceptedCount := 0
	for client.CountFreeStreams() > 0 {
		client.OpenStream(testPath)
		acceptedCount += len(transferOutput(t, &client, &server))
	}
	require.Equal(t, RaisedStreamCount, acceptedCount)
	_, err := server.ReceiveMessage(SubtypeOpen, appendPath(binary.BigEndian.AppendUint32(nil, RaisedStreamCount), testPath))
	require.ErrorContains(t, err, "more than 1024 streams")
}

func TestLargestAnnouncementFitsOneMessage(t *testing.T) {
	announcement := Announcement{Position: model.Position{Epoch: 1, Serial: 2}}
	for range MaxPathCount {
		announcement.Paths = append(announcement.Paths, Path{createCache(1, strings.Repeat("n", 128)), make([]NodeID, MaxHopCount)})
	}
	parsed, err := ParseAnnouncement(splitMessages(t, AppendAnnouncement(nil, announcement))[0].Body)
	require.NoError(t, err)
	require.Equal(t, announcement, parsed)
	announcement.Paths = append(announcement.Paths, announcement.Paths[0])
	_, err = ParseAnnouncement(splitMessages(t, AppendAnnouncement(nil, announcement))[0].Body)
	require.ErrorContains(t, err, "more than 16 paths")
}

// FuzzReceiveMessages takes records of a subtype, a length and a body.
func FuzzReceiveMessages(f *testing.F) {
	var client Multiplexer
	stream := client.OpenStream(testPath)
	_, _ = stream.Write([]byte("data"))
	stream.Close()
	var seed []byte
	for _, message := range splitMessages(f, client.AppendOutput(AppendAnnouncement(nil, Announcement{Sender: 1, Paths: []Path{testPath}}))) {
		seed = append(append(seed, byte(message.Subtype), byte(len(message.Body))), message.Body...)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, input []byte) {
		table, link := &Table{ID: 2, ASN: 1}, &Link{}
		table.AddLink(link)
		_, _ = link.OpenStream(testPath).Write([]byte("query"))
		for len(input) >= 2 && len(input) >= 2+int(input[1]) {
			subtype, body := bgp.SubtypeRelay|bgp.ExtensionSubtype(input[0]&0x0f), input[2:2+int(input[1])]
			input = input[2+len(body):]
			if subtype != SubtypePaths {
				if accepted, _ := link.ReceiveMessage(subtype, body); accepted != nil {
					require.Empty(t, table.FindAddress(link, accepted.Path))
					require.Nil(t, table.SelectLink(link, accepted.Path))
				}
			} else if announcement, err := ParseAnnouncement(body); err == nil {
				require.Equal(t, body, splitMessages(t, AppendAnnouncement(nil, announcement))[0].Body)
				table.ApplyAnnouncement(link, announcement)
				_, err = ParseAnnouncement(splitMessages(t, AppendAnnouncement(nil, table.CreateAnnouncement(&Link{})))[0].Body)
				require.NoError(t, err)
			}
			splitMessages(t, link.AppendOutput(nil))
			require.LessOrEqual(t, len(link.streams), MaxStreamCount+1)
		}
	})
}
