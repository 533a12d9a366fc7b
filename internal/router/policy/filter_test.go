package policy

import (
	"net/netip"
	"testing"
)

func TestFilterAppliesDenyBeforeAllow(t *testing.T) {
	filter, err := NewFilter([]string{"10.0.0.0/8 le 24", "2001:db8::/32 ge 48", "192.0.2.0/24"}, []string{"10.1.0.0/16 ge 20 le 22"})
	if err != nil {
		t.Fatal(err)
	}
	for prefix, expected := range map[string]bool{
		"10.0.0.0/8": true, "10.1.1.0/24": true, "10.1.1.0/25": false, "10.1.0.0/21": false, "11.0.0.0/8": false,
		"192.0.2.0/24": true, "192.0.2.0/25": false, "2001:db8::/32": false, "2001:db8::1/128": true,
	} {
		if actual := filter.Permits(netip.MustParsePrefix(prefix)); actual != expected {
			t.Errorf("Permits(%s) = %t, expected %t", prefix, actual, expected)
		}
	}
}

func TestFilterRefusesMalformedRules(t *testing.T) {
	for _, rule := range []string{"", "10.0.0.1/8", "10.0.0.0", "10.0.0.0/8 le", "10.0.0.0/8 le 7", "10.0.0.0/8 le 33", "10.0.0.0/8 eq 9", "10.0.0.0/8 ge 20 le 10"} {
		if _, err := NewFilter(nil, []string{rule}); err == nil {
			t.Errorf("rule %q was accepted", rule)
		}
	}
}

func FuzzRule(f *testing.F) {
	f.Add("10.0.0.0/8 ge 9 le 24")
	f.Fuzz(func(t *testing.T, rule string) {
		if prefix, minLength, _, err := parseRule(rule); err == nil {
			if filter, _ := NewFilter([]string{rule}, nil); !filter.Permits(netip.PrefixFrom(prefix.Addr(), minLength)) {
				t.Fatalf("rule %q does not match its own shortest prefix", rule)
			}
		}
	})
}
