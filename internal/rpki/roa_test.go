package rpki

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
)

// makeScatteredPrefixes returns count prefixes, a fifth of them IPv6, of which no two are adjacent.
func makeScatteredPrefixes(count int) []netip.Prefix {
	prefixes := make([]netip.Prefix, count)
	for index := range prefixes {
		a, b, c := byte(index>>15), byte(index>>7), byte(index<<1)
		prefixes[index] = netip.PrefixFrom(netip.AddrFrom4([4]byte{a + 1, b, c}), 24)
		if index%5 == 0 {
			prefixes[index] = netip.PrefixFrom(netip.AddrFrom16([16]byte{0x20, 1, 0, a, b, c}), 48)
		}
	}
	return prefixes
}

func TestROARoundTrip(t *testing.T) {
	member := newTestAnchor().addMember(0, day)
	prefixes := parsePrefixes("2001:db8::/48", "10.0.128.0/17", "11.0.0.0/8")
	template := makeObjectTemplate(makeValidity(day))
	roa := testutil.Must(ParseROA(testutil.Must(member.IssueROA("a.roa", 4_200_000_000,
		[]ROAPrefix{{prefixes[0], 128}, {prefixes[1], 0}, {prefixes[1], 17}}, template))))
	var actual []string
	for _, payload := range roa.Payloads {
		actual = append(actual, fmt.Sprint(payload.GetPrefix(), payload.MaxLength, payload.ASN))
	}
	if expected := []string{"10.0.128.0/17 17 4200000000", "2001:db8::/48 128 4200000000"}; !slices.Equal(actual, expected) {
		t.Errorf("payloads are %q; expected %q", actual, expected)
	}
	for expected, entry := range map[string]ROAPrefix{"length 16": {prefixes[1], 16}, "length 33": {prefixes[1], 33},
		"does not hold": {prefixes[2], 0}} {
		_, err := member.IssueROA("a.roa", 1, []ROAPrefix{entry}, template)
		expectError(t, err, expected)
	}
	_, err := ParseROA(testutil.Must(member.signObject("a.roa", template, NewResources(nil, prefixes[:1]), oidContentROA,
		roa.encodeContent())))
	expectError(t, err, "outside its certificate's resources")
}

func TestROAsFollowMemberResources(t *testing.T) {
	tree := newTestTree(t)
	prefixes := makeScatteredPrefixes(120_000)
	member := tree.anchor.addMemberWithResources(2, day, NewResources([]uint32{64502}, prefixes))
	member.addROA("a.roa", day, prefixes[:50_000]...)
	member.addROA("b.roa", day, prefixes[119_999])
	tree.publishFiles(member)
	for _, step := range []struct{ heldCount, expected int }{{120_000, 50_003}, {119_999, 50_002}, {120_000, 50_003}} {
		tree.anchor.addMemberWithResources(2, day, NewResources([]uint32{64502}, prefixes[:step.heldCount]))
		tree.publishFiles(tree.anchor)
		if actual := len(tree.Validate(testStart).ROAs); actual != step.expected {
			t.Errorf("%d payloads with %d certified prefixes; expected %d", actual, step.heldCount, step.expected)
		}
	}
}

func TestIncrementalROAsMatchModel(t *testing.T) {
	tree := newTestTree(t)
	random := rand.New(rand.NewPCG(3, 4))
	member := tree.members[0]
	previous := parsePrefixes("10.0.0.0/24", "10.1.0.0/24")
	model := map[string][]netip.Prefix{"initial": previous}
	for step := range 80 {
		name := fmt.Sprintf("%d.roa", random.IntN(3))
		model[name] = nil
		for range random.IntN(4) {
			model[name] = append(model[name], netip.MustParsePrefix(fmt.Sprintf("10.0.%d.0/24", random.IntN(5))))
		}
		delete(member.files, name)
		if model[name] != nil {
			member.addROA(name, day, model[name]...)
		}
		tree.publishFiles(member)
		var expected []netip.Prefix
		for _, prefixes := range model {
			expected = append(expected, prefixes...)
		}
		slices.SortFunc(expected, netip.Prefix.Compare)
		expected = slices.Compact(expected)
		result := tree.Validate(testStart)
		if result.ROAsChanged == slices.Equal(previous, expected) ||
			!slices.EqualFunc(result.ROAs, expected, func(payload ROAPayload, prefix netip.Prefix) bool {
				return payload.GetPrefix() == prefix
			}) {
			t.Fatalf("step %d: payloads %v, changed %t; expected %v after %v", step, result.ROAs, result.ROAsChanged, expected, previous)
		}
		previous = expected
	}
}

func BenchmarkValidate950000ROAs(b *testing.B) {
	tree := newTestTree(b)
	prefixes := makeScatteredPrefixes(950_000)
	member := tree.anchor.addMemberWithResources(2, day, NewResources([]uint32{64502}, parsePrefixes("0.0.0.0/0", "::/0")))
	for chunk := range slices.Chunk(prefixes, 2500) {
		member.addROA(fmt.Sprintf("%d.roa", len(member.files)), day, chunk...)
	}
	tree.publishFiles(tree.anchor)
	runCase := func(name string, changeInput func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				changeInput()
				tree.publishFiles(member)
				b.StartTimer()
				tree.Validate(testStart)
			}
		})
	}
	runCase("full", func() { tree.root, tree.roas = &authority{}, roaSet{} })
	runCase("key_change", func() { member.addRouter(day) })
	runCase("roa_change", func() {
		member.addROA("extra.roa", day, netip.MustParsePrefix(fmt.Sprintf("200.0.%d.0/24", member.number%256)))
	})
}
