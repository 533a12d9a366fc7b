package policy

import (
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/bgp"
)

func parseTestPrefix(text string) bgp.Prefix { return bgp.PrefixFrom(netip.MustParsePrefix(text)) }

func TestFilterAppliesDenyBeforeAllow(t *testing.T) {
	filter, err := new(Library).NewFilter("import", "",
		[]string{"10.0.0.0/8 le 24", "2001:db8::/32 ge 48", "192.0.2.0/24"}, []string{"10.1.0.0/16 ge 20 le 22"})
	require.NoError(t, err)
	for prefix, expected := range map[string]bool{
		"10.0.0.0/8": true, "10.1.1.0/24": true, "10.1.1.0/25": false, "10.1.0.0/21": false, "11.0.0.0/8": false,
		"192.0.2.0/24": true, "192.0.2.0/25": false, "2001:db8::/32": false, "2001:db8::1/128": true,
	} {
		assert.Equal(t, expected, filter.permits(parseTestPrefix(prefix)), prefix)
	}
}

func TestIPv4MappedEntryAppliesOnlyToIPv6Routes(t *testing.T) {
	filter, err := new(Library).NewFilter("import", "", nil, []string{"::ffff:0:0/96 le 128"})
	require.NoError(t, err)
	assert.False(t, filter.permits(parseTestPrefix("::ffff:192.0.2.0/120")))
	assert.True(t, filter.permits(parseTestPrefix("192.0.2.0/24")))
}

func TestFilterRefusesMalformedRules(t *testing.T) {
	for _, rule := range []string{
		"", "10.0.0.1/8", "10.0.0.0", "10.0.0.0/8 le", "10.0.0.0/8 le 7", "10.0.0.0/8 le 33", "10.0.0.0/8 eq 9", "10.0.0.0/8 ge 20 le 10",
	} {
		_, err := new(Library).NewFilter("import", "", nil, []string{rule})
		assert.Error(t, err, rule)
	}
}

func TestPrefixListAgreesWithLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawPrefix := func() netip.Prefix {
		return netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(random.Uint32()), byte(random.Uint32())}), random.IntN(13)).Masked()
	}
	for range 200 {
		entries := make([]prefixEntry, 12)
		for index := range entries {
			prefix := drawPrefix()
			minLength := prefix.Bits() + random.IntN(4)
			entries[index] = prefixEntry{prefix, minLength, minLength + random.IntN(3)}
		}
		list := newPrefixList(entries)
		for range 200 {
			prefix := drawPrefix()
			expected := slices.ContainsFunc(entries, func(entry prefixEntry) bool {
				return entry.prefix.Overlaps(prefix) && prefix.Bits() >= entry.minLength && prefix.Bits() <= entry.maxLength
			})
			require.Equal(t, expected, list.matches(bgp.PrefixFrom(prefix)), "%s in %v", prefix, entries)
		}
	}
}

func readTestFile(t *testing.T, name, text string) ([]prefixEntry, error) {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return appendFileEntries(nil, path)
}

func TestPrefixFileFormatsGiveTheSameEntries(t *testing.T) {
	expected, err := parseSetting("prefixes",
		[]string{"192.0.2.0/24", "198.18.0.0/15 ge 16 le 24", "2001:db8::/32 le 48"}, parsePrefixEntry)
	require.NoError(t, err)
	for name, text := range map[string]string{
		"plain.txt": "\ufeff# comment\r\n192.0.2.0/24\r\n198.18.0.0/15 ge 16 le 24\r\n2001:db8::/32 le 48",
		"default.txt": "no ip prefix-list NN\nip prefix-list NN permit 192.0.2.0/24\n" +
			"ip prefix-list NN seq 2 permit 198.18.0.0/15 ge 16 le 24\n" +
			"no ipv6 prefix-list NN\nipv6 prefix-list NN permit 2001:db8::/32 le 48\n" +
			"no ip prefix-list E\n! generated prefix-list E is empty\nip prefix-list E deny 0.0.0.0/0\n",
		"list.json": `{ "NN": [ { "prefix": "192.0.2.0\/24", "exact": true },
			{ "prefix": "198.18.0.0\/15", "exact": false, "greater-equal": 16, "less-equal": 24 },
			{ "prefix": "2001:db8::\/32", "exact": false, "less-equal": 48 } ] }`,
	} {
		actual, err := readTestFile(t, name, text)
		require.NoError(t, err, name)
		assert.Equal(t, expected, actual, name)
	}
}

func TestFaultyPrefixFileIsRefused(t *testing.T) {
	for _, file := range []struct{ name, text, expectedError string }{
		{"empty.txt", "", "holds no prefix list"},
		{"comment.txt", "# AS-EXAMPLE\n", "holds no prefix list"},
		{"truncated.txt", "no ip prefix-list NN\n", "holds no prefix list"},
		{"default.txt", "ip prefix-list NN seq 10 deny 0.0.0.0/0\nip prefix-list NN seq 20 permit 0.0.0.0/0 le 24\n", ":2: the list both"},
		{"reversed.txt", "ipv6 prefix-list NN seq 20 permit ::/0 le 48\nipv6 prefix-list NN seq 10 deny ::/0\n", ":2: the list both"},
		{"garbage.txt", "ip prefix-list NN deny any/0\n", ":1: invalid prefix"},
		{"family.txt", "ip prefix-list NN permit 2001:db8::/32\n", ":1: prefix 2001:db8::/32 is of the other"},
		{"deleted.txt", "ip prefix-list NN permit 192.0.2.0/24\nno ip prefix-list NN\n", ":2: the statement deletes"},
		{"action.json", "{\"NN\": [\n{\"prefix\": \"192.0.2.0/24\", \"action\": \"deny\"}]}", `:2: expected the output of bgpq4 -j`},
		{"exact.json", `{"NN": [{"prefix": "192.0.2.0/24", "exact": true, "less-equal": 32}]}`, ":1: exact contradicts"},
		{"inexact.json", `{"NN": [{"prefix": "192.0.2.0/24", "exact": false}]}`, ":1: exact contradicts"},
		{"length.json", `{"NN": [{"prefix": "192.0.2.0/24", "greater-equal": null, "less-equal": 32}]}`, `:1: length "null"`},
		{"null.json", `{"NN": null}`, "bgpq4 -j"},
		{"repeated.json", `{"NN": [{"prefix": "192.0.2.0/24"}], "NN": []}`, "bgpq4 -j"},
		{"concatenated.json", `{"A": []} {"B": []}`, "bgpq4 -j"},
		{"empty.json", "", "bgpq4 -j"},
		{"truncated.json", `{ "NN": [ { "prefix": "192.0.2.0\/24"`, "bgpq4 -j"},
		{"bird.conf", "NN = [\n    192.0.2.0/24\n];\n", "supported formats"},
		{"deny.txt", "ip prefix-list NN deny 192.0.2.0/24\n", ":1: a list only permits"},
	} {
		_, err := readTestFile(t, file.name, file.text)
		assert.ErrorContains(t, err, file.expectedError, file.name)
		assert.ErrorContains(t, err, file.name)
	}
}

func FuzzRule(f *testing.F) {
	f.Add("10.0.0.0/8 ge 9 le 24")
	f.Fuzz(func(t *testing.T, rule string) {
		if entry, err := parsePrefixEntry(rule); err == nil {
			shortest := bgp.PrefixFrom(netip.PrefixFrom(entry.prefix.Addr(), entry.minLength))
			require.True(t, newPrefixList([]prefixEntry{entry}).matches(shortest))
		}
	})
}
