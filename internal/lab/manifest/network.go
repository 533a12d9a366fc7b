package manifest

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"strconv"

	"pathseal.example/pathseal/internal/api"
)

// Network is one autonomous system.
type Network struct {
	ASN uint32 `json:"asn"`
	// PrefixFile is the originate_file of the network's routers.
	PrefixFile  string `json:"prefix_file"`
	PrefixCount int    `json:"prefix_count"`
}

// FindNetwork returns the network with the given ASN, or nil.
func (m *Manifest) FindNetwork(asn uint32) *Network {
	for index := range m.Networks {
		if m.Networks[index].ASN == asn {
			return &m.Networks[index]
		}
	}
	return nil
}

// ReadPrefixes returns what each router of network originates when it starts.
func (m *Manifest) ReadPrefixes(network Network) ([]api.Origination, error) {
	text, err := os.ReadFile(m.ResolvePath(network.PrefixFile))
	if err != nil {
		return nil, err
	}
	originations := make([]api.Origination, 0, network.PrefixCount)
	for line := range bytes.Lines(text) {
		prefixText, countText, hasCount := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		prefix, err := netip.ParsePrefix(string(prefixText))
		var prependCount uint64
		if err == nil && hasCount {
			prependCount, err = strconv.ParseUint(string(countText), 10, 8)
		}
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", network.PrefixFile, len(originations)+1, err)
		}
		originations = append(originations, api.Origination{Prefix: prefix, PrependCount: uint8(prependCount)})
	}
	return originations, nil
}
