package p256

import (
	"bufio"
	"compress/bzip2"
	"crypto"
	_ "crypto/sha1"
	_ "crypto/sha512"
	"encoding/hex"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// readSigVerVectors returns the P-256 cases of NIST's SigVer.rsp from the Go
// distribution, with the expected result in Valid.
func readSigVerVectors(t *testing.T) []VerifyItem {
	root := strings.TrimSpace(string(requireValue(exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output())))
	compressed, err := os.ReadFile(filepath.Join(root, "src/crypto/ecdsa/testdata/SigVer.rsp.bz2"))
	if err != nil {
		t.Skipf("this Go distribution has no test data: %v", err)
	}
	hashes := map[string]crypto.Hash{}
	for _, hash := range []crypto.Hash{crypto.SHA1, crypto.SHA224, crypto.SHA256, crypto.SHA384, crypto.SHA512} {
		hashes["[P-256,"+hash.String()+"]"] = hash
	}
	var items []VerifyItem
	var algorithm crypto.Hash
	fields := map[string][]byte{}
	for lines := bufio.NewScanner(bzip2.NewReader(strings.NewReader(string(compressed)))); lines.Scan(); {
		name, value, isField := strings.Cut(lines.Text(), " = ")
		switch {
		case strings.HasPrefix(name, "["):
			algorithm = hashes[name]
		case algorithm == 0 || !isField:
		case name != "Result":
			fields[name] = requireValue(hex.DecodeString(value))
		default:
			item := VerifyItem{
				Key:       requireValue(NewPublicKey(slices.Concat([]byte{4}, fields["Qx"], fields["Qy"]))),
				Signature: Signature(slices.Concat(fields["R"], fields["S"])),
				Valid:     value[0] == 'P',
			}
			hash := algorithm.New()
			hash.Write(fields["Msg"])
			copy(item.Digest[max(0, 32-hash.Size()):], hash.Sum(nil))
			items = append(items, item)
		}
	}
	return items
}

func TestNISTSigVer(t *testing.T) {
	vectors := readSigVerVectors(t)
	if len(vectors) != 75 {
		t.Fatalf("read %d vectors, expected 75", len(vectors))
	}
	runOnEngines(t, func(t *testing.T, e engine) {
		for tier := range 3 {
			cache := newPinnedCache(e, tier+1)
			for i := range vectors {
				pinTier(e, &vectors[i].Key.cached, (tier+i)%3)
			}
			for _, batchLength := range []int{1, 5, len(vectors)} {
				items := slices.Clone(vectors)
				for i := range items {
					items[i].Valid = !items[i].Valid
				}
				for batch := range slices.Chunk(items, batchLength) {
					e.verifyBatch(cache, batch)
				}
				if !slices.EqualFunc(items, vectors, func(a, b VerifyItem) bool { return a.Valid == b.Valid }) {
					t.Errorf("generator tier %d, batches of %d: results differ from the vectors", tier+1, batchLength)
				}
			}
		}
	})
}

func TestNewPublicKeyRejectsInvalidPoints(t *testing.T) {
	valid := multiplyGenerator(big.NewInt(7))
	for name, encoded := range map[string][]byte{
		"empty":      nil,
		"infinity":   {0},
		"truncated":  valid[:64],
		"compressed": slices.Concat([]byte{2}, valid[1:33]),
		"(0, 0)":     slices.Concat([]byte{4}, make([]byte, 64)),
		"off curve":  slices.Concat(valid[:64], []byte{valid[64] ^ 1}),
		"x = p": slices.Concat([]byte{4}, bigPrime.Bytes(),
			requireValue(hex.DecodeString("66485c780e2f83d72433bd5d84a06bb6541c2af31dae871728bf856a174f93f4"))),
	} {
		if _, err := NewPublicKey(encoded); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestVerifyJobsDoesNotAllocate(t *testing.T) {
	b := newPortableBackend()
	random := newRandom(1)
	cache := newPinnedCache(b, 2)
	w := b.acquireWorkspace()
	var items []VerifyItem
	for tier := range 3 {
		key := newKeyPair(generateScalar(random))
		pinTier(b, &key.public.cached, tier)
		items = append(items, key.signItems(b, random, 10)...)
	}
	w.classifyItems(items)
	verify := func() { w.verifyJobs(w.collectJobs(cache, w.hintedItems), cache.generator.getTable(b)) }
	if allocations := testing.AllocsPerRun(10, verify); allocations != 0 || !items[0].Valid {
		t.Errorf("%v allocations per batch and Valid = %t, expected 0 and true", allocations, items[0].Valid)
	}
}
