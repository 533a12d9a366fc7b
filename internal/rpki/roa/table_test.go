package roa

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

// generateNestedPrefix draws from few distinct bits, so that prefixes often cover each other.
func generateNestedPrefix(random *rand.Rand) netip.Prefix {
	encoded := make([]byte, []int{4, 16}[random.IntN(2)])
	for range 2 {
		encoded[random.IntN(len(encoded))] = 1 << (7 * random.IntN(2))
	}
	address, _ := netip.AddrFromSlice(encoded)
	return netip.PrefixFrom(address, random.IntN(address.BitLen()+1)).Masked()
}

func generatePayloads(random *rand.Rand) []Payload {
	payloads := make([]Payload, random.IntN(1<<random.IntN(11)))
	for index := range payloads {
		prefix := generateNestedPrefix(random)
		payloads[index] = Payload{prefix, uint8(min(prefix.Bits()+random.IntN(20), prefix.Addr().BitLen())), random.Uint32N(3)}
	}
	return payloads
}

func validateByScan(payloads []Payload, prefix netip.Prefix, origin uint32) State {
	state := NotFound
	for _, payload := range payloads {
		if payload.Prefix.Bits() <= prefix.Bits() && payload.Prefix.Contains(prefix.Addr()) {
			if origin != 0 && payload.ASN == origin && prefix.Bits() <= int(payload.MaxLength) {
				return Valid
			}
			state = Invalid
		}
	}
	return state
}

func TestValidateAgreesWithLinearScanAfterDeltas(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := &Table{}
	stateCounts := map[State]int{}
	for range 300 {
		payloads := generatePayloads(random)
		expected := NewTable(slices.Values(payloads))
		var delta Delta
		for change := range IterateChanges(table, expected) {
			delta.Add(change)
		}
		var err error
		table, err = table.Apply(delta)
		if err != nil || !table.Equal(expected) {
			t.Fatalf("Apply returned %v, %v; expected %v", table, err, expected)
		}
		for range 300 {
			prefix := generateNestedPrefix(random)
			origin := random.Uint32N(3)
			actual := table.Validate(prefix, origin)
			if expected := validateByScan(payloads, prefix, origin); actual != expected {
				t.Fatalf("Validate(%s, %d) is %s, expected %s", prefix, origin, actual, expected)
			}
			stateCounts[actual]++
		}
	}
	if len(stateCounts) != 3 {
		t.Errorf("state counts are %v, expected all three states", stateCounts)
	}
}

func TestValidateFindsParentBeyondSaturatedDistance(t *testing.T) {
	payloads := []Payload{{netip.MustParsePrefix("10.0.0.0/8"), 32, 1}}
	for index := range 200_000 {
		address := netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)})
		payloads = append(payloads, Payload{netip.PrefixFrom(address, 32), 32, 2})
	}
	table := NewTable(slices.Values(payloads))
	for _, payload := range payloads {
		if actual := table.Validate(payload.Prefix, 1); actual != Valid {
			t.Fatalf("Validate(%s, 1) is %s, expected valid", payload.Prefix, actual)
		}
	}
}

func TestDiffListsEachChangedPrefixOnce(t *testing.T) {
	unchanged, changed := netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/32")
	before := NewTable(slices.Values([]Payload{{unchanged, 24, 1}, {changed, 32, 1}}))
	after := NewTable(slices.Values([]Payload{{unchanged, 24, 1}, {changed, 48, 1}}))
	if actual := slices.Compact(slices.Collect(IterateChangedPrefixes(Union{before}, Union{after}))); !slices.Equal(actual,
		[]netip.Prefix{changed}) {
		t.Errorf("Diff is %v, expected [%s]", actual, changed)
	}
}

func generateFullTable() []Payload {
	random := rand.New(rand.NewPCG(3, 4))
	payloads := make([]Payload, 950_000)
	for index := range payloads {
		var encoded [16]byte
		binary.BigEndian.PutUint64(encoded[:], random.Uint64())
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte(encoded[:])), 24)
		if index%5 == 0 {
			prefix = netip.PrefixFrom(netip.AddrFrom16(encoded), 48)
		}
		payloads[index] = Payload{prefix.Masked(), uint8(prefix.Bits()), 1 + random.Uint32N(420)}
	}
	return payloads
}

func BenchmarkValidate(b *testing.B) {
	payloads := generateFullTable()
	table := NewTable(slices.Values(payloads))
	for index := 0; b.Loop(); index++ {
		if payload := payloads[index%len(payloads)]; table.Validate(payload.Prefix, payload.ASN) != Valid {
			b.Fatalf("%v is not valid", payload)
		}
	}
}

func BenchmarkNewTable(b *testing.B) {
	payloads := generateFullTable()
	for b.Loop() {
		NewTable(slices.Values(payloads))
	}
}
