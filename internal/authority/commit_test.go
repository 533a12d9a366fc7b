package authority

import (
	"crypto/rsa"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
)

var (
	testID     = ID{64500, model.SKI{1}}
	getTestKey = sync.OnceValue(func() *rsa.PrivateKey { return testutil.Must(rpki.GenerateKey()) })
)

func newSeed() *Commit {
	return &Commit{
		Log: testID, Revision: 1, Time: time.UnixMicro(1).UTC(), Checkpoint: []byte("state"),
		Events:   []Event{{ledger.Entry{Kind: "custom", Router: "r1"}, []byte(`{ "opaque": 1 }`), 2}},
		Versions: []byte("versions"), Retained: []Event{{Entry: ledger.Entry{Kind: ledger.KindQuarantined}, Version: 1}},
	}
}

func TestEveryByteOfACommitIsSigned(t *testing.T) {
	expected := newSeed()
	link := testutil.Must(expected.Encode(getTestKey()))
	expected.Hash, expected.Signer = link.Hash, testutil.Must(rpki.ComputeSKI(getTestKey().Public()))
	decoded, decodedLink, err := DecodeCommit(link.Content)
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
	require.Equal(t, link, decodedLink)
	for _, content := range [][]byte{link.Content, testutil.Must(newSeed().EncodeWithSecret(getTestKey(), []byte("secret"))).Content} {
		for index := range content {
			changed := slices.Clone(content)
			changed[index] ^= 1
			_, _, err := DecodeCommit(changed)
			require.Error(t, err, "byte %d", index)
			_, _, err = DecodeCommit(content[:index])
			require.Error(t, err, "length %d", index)
		}
	}
}

func TestUnsignedCommitCanOnlyRestrictAMember(t *testing.T) {
	for name, change := range map[string]func(*Commit){
		"":               func(*Commit) {},
		"lifting kind":   func(c *Commit) { c.Events[0].Kind = ledger.KindQuarantineLifted },
		"opaque data":    func(c *Commit) { c.Events[0].Data = []byte("1") },
		"another member": func(c *Commit) { c.Events[0].Member++ },
		"checkpoint":     func(c *Commit) { c.Checkpoint = []byte("state") },
		"replay":         func(c *Commit) { c.ReplayOf = Hash{1} },
		"no operator":    func(c *Commit) { c.Operator = "" },
		"federation":     func(c *Commit) { c.Log, c.Events = ID{}, nil },
	} {
		commit := &Commit{
			Log: testID, Revision: 2, Previous: Hash{1}, Operator: "ann",
			Events: []Event{{Entry: ledger.Entry{Kind: ledger.KindQuarantined, Member: testID.ASN}}},
		}
		change(commit)
		_, _, err := DecodeCommit(testutil.Must(encodeBody(commit, nil)))
		require.Equal(t, name == "", err == nil, "%s: %v", name, err)
	}
}

func TestOnlySignaturesThatNoLaterHashCoversAreChecked(t *testing.T) {
	sequence := []*Commit{
		{Hash: Hash{1}, Signer: model.SKI{1}}, {Previous: Hash{1}, Hash: Hash{2}, Signer: model.SKI{2}},
		{Previous: Hash{9}, Hash: Hash{3}, Signer: model.SKI{3}}, {Previous: Hash{3}, Hash: Hash{4}, Signer: model.SKI{4}},
		{Previous: Hash{4}, Operator: "ann"},
	}
	var checked []model.SKI
	index, err := FindUntrusted(sequence, func(commit *Commit) error { checked = append(checked, commit.Signer); return nil })
	require.NoError(t, err)
	require.Equal(t, len(sequence), index)
	require.Equal(t, []model.SKI{{}, {4}, {2}}, checked)
}

func FuzzDecodeCommit(f *testing.F) {
	f.Add(testutil.Must(newSeed().Encode(getTestKey())).Content)
	f.Add(testutil.Must(newSeed().EncodeWithSecret(getTestKey(), []byte("secret"))).Content)
	f.Add(testutil.Must((&Commit{Log: testID, Revision: 2, Previous: Hash{1}, Operator: "ann"}).Encode(nil)).Content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if commit, link, err := DecodeCommit(content); err == nil {
			require.Equal(t, content, link.Content)
			require.NotEqual(t, commit.Operator == "", commit.Signer.IsZero())
			require.Equal(t, 1, CountPushable([][]byte{content}))
		}
	})
}
