package ingress

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/recorder"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
)

const (
	originASN = 64500 + iota
	peerASN
	localASN
)

// The first byte of an SKI selects a key. The view has the two below unknownKeyNumber for every AS.
const unknownKeyNumber = 2

var privateKeys, viewKeys = createKeys()

func createKeys() (private []*ecdsa.PrivateKey, public []*Key) {
	for number := range byte(unknownKeyNumber + 1) {
		key := testutil.Must(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{number + 1}, 32)))
		private = append(private, key)
		public = append(public, NewKey([][65]byte{[65]byte(testutil.Must(key.PublicKey.Bytes()))}))
	}
	return private, public
}

// fixture is a receiver whose session has no socket, and its Validator.
type fixture struct {
	*Receiver
	commitCount int
	requested   []bgp.Prefix
}

func (*fixture) FindKey(id model.KeyID) (*Key, bool) {
	if id.SKI[0] < unknownKeyNumber {
		return viewKeys[id.SKI[0]], false
	}
	return nil, id.SKI[0] > unknownKeyNumber
}

func (*fixture) GetASPAs() *aspa.Table                            { return nil }
func (*fixture) MayNetworkSign(uint32) bool                       { return true }
func (*fixture) RejectsPathKey(model.KeyID, time.Duration) bool   { return false }
func (*fixture) ProvesKeyMissing(model.KeyID, time.Duration) bool { return false }
func (*fixture) ValidateOrigin(bgp.Prefix, uint32) roa.State      { return roa.NotFound }

func newFixture(t testing.TB) *fixture {
	f := &fixture{}
	table := rib.NewTable()
	t.Cleanup(table.Close)
	pipeline := NewPipeline(Options{
		Table: table, ASN: localASN, GetValidator: func() Validator { return f }, OnPending: func(*Receiver) {},
		Recorder:     &recorder.Recorder{},
		BeforeCommit: func(*rib.Tx) { f.commitCount++ }, StoreHints: func(*rib.Tx, rib.Index, []p256.Hint) {},
	})
	table.Update(0, func(tx *rib.Tx) { f.Receiver = pipeline.AddReceiver(tx, "peer", false, slog.New(slog.DiscardHandler)) })
	peer := policy.Peer{Neighbor: policy.Neighbor{LocalASN: localASN, ASN: peerASN, Role: policy.RoleCustomer}}
	importPolicy, _ := peer.Bind(policy.Session{})
	f.SetImport(importPolicy, 0)
	f.StartSession(&bgp.Session{
		Local: bgp.Capabilities{Families: allFamilies}, Features: bgp.FeatureCompactResign,
		Encoding: bgp.Encoding{FourByteASN: true, ExtendedMessages: true, BGPsec: allFamilies},
	})
	return f
}

func makePrefix(number int) bgp.Prefix {
	return bgp.Prefix{High: uint64(10<<16+number) << 40, Bits: 24}
}

func computeDigest(path bgpsec.Path, hop int, prefix bgp.Prefix) []byte {
	input, offsets := bgpsec.AppendDigestInput(nil, nil, path, localASN, prefix)
	digest := sha256.Sum256(input[offsets[hop]:])
	return digest[:]
}

// signPath returns a deterministic path from originASN through peerASN.
func signPath(prefix bgp.Prefix, peerKey, originKey byte) bgpsec.Path {
	path := bgpsec.Path{Signatures: make([]p256.Signature, 2), Hops: []bgpsec.Hop{
		{ASN: peerASN, PCount: 1, SKI: model.SKI{peerKey}}, {ASN: originASN, PCount: 1, SKI: model.SKI{originKey}},
	}}
	for hop := range slices.Backward(path.Hops) {
		signHop(path, hop, prefix)
	}
	return path
}

func signHop(path bgpsec.Path, hop int, prefix bgp.Prefix) {
	p256.ParseDER(testutil.Must(privateKeys[path.Hops[hop].SKI[0]].Sign(nil, computeDigest(path, hop, prefix), crypto.SHA256)),
		&path.Signatures[hop])
}

func (f *fixture) announcePath(t *testing.T, prefix bgp.Prefix, path bgpsec.Path, transitive []byte) {
	attributes := bgp.Attributes{BGPsecPath: bgpsec.AppendPath(nil, path), Transitive: transitive}
	message, _ := bgp.AppendAnnouncements(nil, f.session.Encoding, &attributes, netip.MustParseAddr("192.0.2.9"), []bgp.Prefix{prefix})
	require.NoError(t, f.ProcessUpdates([]bgp.Message{{Body: message[bgp.HeaderLength:]}}))
}

// encodeGroup returns a group of one compact re-sign.
func encodeGroup(prefix bgp.Prefix, path bgpsec.Path, changedCount int) []byte {
	var encoder bgpsec.ResignEncoder
	return encoder.AppendRoute(nil, bgp.Encoding{}, prefix, path, nil, changedCount, false)[len(bgp.BeginExtension(nil, 0))+1:]
}

func (f *fixture) applyResigns(bodies ...[]byte) error {
	defer f.WaitForBatches()
	var messages []bgp.Message
	for _, body := range bodies {
		messages = append(messages, bgp.Message{Body: body})
	}
	return f.ProcessResigns(messages, func(prefixes []bgp.Prefix) { f.requested = append(f.requested, prefixes...) })
}

// repeatGroup returns the bodies of one batch that has 8,000 copies of group.
func repeatGroup(group []byte) [][]byte {
	const flagContinued = 2
	return append(slices.Repeat([][]byte{append([]byte{flagContinued}, bytes.Repeat(group, 500)...)}, 16), []byte{0})
}

// A view, and with it a revocation, is applied only after the batches in progress.
func TestRepeatedMismatchTakesBoundedTransactions(t *testing.T) {
	f := newFixture(t)
	prefix := makePrefix(0)
	require.NoError(t, f.applyResigns(repeatGroup(encodeGroup(prefix, signPath(prefix, 0, 0), 1))...))
	assert.LessOrEqual(t, f.commitCount, 64)
	assert.Contains(t, f.requested, prefix)
}

func TestResignsOfLargeAttributesTakeBoundedMemory(t *testing.T) {
	const attributeLength = 60_000
	f := newFixture(t)
	prefix := makePrefix(0)
	attribute := append(binary.BigEndian.AppendUint16([]byte{0xf0, 200}, attributeLength), make([]byte, attributeLength)...)
	f.announcePath(t, prefix, signPath(prefix, 0, 0), attribute)
	bodies := repeatGroup(encodeGroup(prefix, signPath(prefix, 1, 0), 1))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, f.applyResigns(bodies...))
	runtime.ReadMemStats(&after)
	assert.NotZero(t, f.pipeline.GetCounters().ResignCount)
	assert.Less(t, (after.TotalAlloc-before.TotalAlloc)>>20, uint64(100), "MiB allocated for 1 MiB of messages")
}

// FuzzProcessResigns applies two messages to a valid, a forged and a pending route.
// crypto/ecdsa must then verify every hop of every valid route.
func FuzzProcessResigns(f *testing.F) {
	var stored []bgpsec.Path
	for number, originKey := range []byte{0, 0, unknownKeyNumber} {
		prefix := makePrefix(number)
		path := signPath(prefix, 0, originKey)
		path.Signatures[1][40] ^= byte(number % 2)
		signHop(path, 0, prefix)
		stored = append(stored, path)
		rolled := append([]byte{0}, encodeGroup(prefix, signPath(prefix, 1, 1), 2)...)
		// With two changed hops, the peer signs correctly over an origin whose SKI alone is new.
		for changedCount := 1; changedCount <= 2; changedCount++ {
			changed := bgpsec.Path{Hops: slices.Clone(path.Hops), Signatures: slices.Clone(path.Signatures)}
			changed.Hops[changedCount-1].SKI[0] = 1
			signHop(changed, 0, prefix)
			body := append([]byte{0}, encodeGroup(prefix, changed, changedCount)...)
			f.Add(body, []byte{0})
			f.Add(rolled, body)
		}
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		receiver := newFixture(t)
		for number, path := range stored {
			receiver.announcePath(t, makePrefix(number), path, nil)
		}
		if err := receiver.applyResigns(first, second); err != nil {
			require.ErrorAs(t, err, new(*bgp.Notification))
		}
		require.NoError(t, receiver.table.Scan(rib.WholeTable(), func(tx *rib.ReadTx, index rib.Index) {
			assert.Equal(t, len(stored), tx.GetCounts(receiver.source).PrefixCount)
			for route := range tx.Routes(index) {
				var attributes policy.Attributes
				tx.LoadReceived(route.Path, &attributes)
				path := bgpsec.Path{Hops: attributes.Hops, Signatures: tx.AppendSignatures(nil, route)}
				isValid := true
				for hop := range path.Hops {
					keyNumber := path.Hops[hop].SKI[0]
					isValid = isValid && keyNumber < unknownKeyNumber &&
						ecdsa.VerifyASN1(&privateKeys[keyNumber].PublicKey, computeDigest(path, hop, tx.GetPrefix(index)),
							path.Signatures[hop].AppendDER(nil))
				}
				assert.Equal(t, isValid, route.State == model.RouteValid, "route to %v is %v", tx.GetPrefix(index), route.State)
			}
		}, nil))
	})
}
