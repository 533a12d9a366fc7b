package lab

import (
	"fmt"
	"net/netip"
	"os"
	"slices"

	"pathseal.example/pathseal/internal/lab/topology"
)

const roaFileName = "roas.txt"

// emptyListText is the content of a list without entries, because a zero-byte list is refused.
const emptyListText = "# No entries\n"

func writeListFile(path string, text []byte) error {
	if len(text) == 0 {
		text = []byte(emptyListText)
	}
	return os.WriteFile(path, text, 0o644)
}

func listPrefixes(network topology.Network) []netip.Prefix {
	prefixes := make([]netip.Prefix, len(network.Prefixes))
	for index, origination := range network.Prefixes {
		prefixes[index] = origination.Prefix
	}
	return prefixes
}

// formatOriginations returns the originate_file of a network's routers.
func formatOriginations(network topology.Network) (text []byte) {
	for _, origination := range network.Prefixes {
		text = origination.Prefix.AppendTo(text)
		if origination.PrependCount > 0 {
			text = fmt.Appendf(text, " %d", origination.PrependCount)
		}
		text = append(text, '\n')
	}
	return text
}

// formatROAs returns the roa_file of each CA, by ASN. No route of the topology becomes
// origin-invalid: a CA also authorizes networks without a CA whose prefixes its own cover.
// The maximum length is the address length, so that a scenario can announce more-specifics.
func (p *plan) formatROAs() map[uint32][]byte {
	if !p.inventory.ROAs {
		return nil
	}
	holders := map[netip.Prefix]uint32{}
	networks := p.topology.Networks
	// A ROA for a default route would cover every other prefix.
	listCoveredPrefixes := func(network topology.Network) []netip.Prefix {
		return slices.DeleteFunc(listPrefixes(network), func(prefix netip.Prefix) bool { return prefix.Bits() == 0 })
	}
	for _, network := range networks {
		if p.hasCA(network.ASN) {
			for _, prefix := range listCoveredPrefixes(network) {
				holders[prefix] = network.ASN
			}
		}
	}
	files := map[uint32][]byte{}
	for _, network := range networks {
		hasCA := p.hasCA(network.ASN)
		for _, prefix := range listCoveredPrefixes(network) {
			if issuer, isCovered := findHolder(holders, prefix); isCovered {
				if hasCA {
					issuer = network.ASN
				}
				files[issuer] = fmt.Appendf(files[issuer], "%s %d %d\n", prefix, prefix.Addr().BitLen(), network.ASN)
			}
		}
	}
	return files
}

// findHolder returns the ASN of the longest prefix in holders that covers prefix.
func findHolder(holders map[netip.Prefix]uint32, prefix netip.Prefix) (asn uint32, isCovered bool) {
	for bits := prefix.Bits(); bits > 0 && !isCovered; bits-- {
		asn, isCovered = holders[netip.PrefixFrom(prefix.Addr(), bits).Masked()]
	}
	return asn, isCovered
}
