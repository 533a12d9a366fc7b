package inventory

import (
	"errors"
	"net/netip"
	"strconv"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
)

// Network is one autonomous system.
type Network struct {
	ASN uint32 `json:"asn"`
	// PrefixFile is the originate_file of the network's routers.
	PrefixFile  string `json:"prefix_file"`
	PrefixCount int    `json:"prefix_count"`
}

// FindNetwork returns the network with the given ASN, or nil.
func (m *Inventory) FindNetwork(asn uint32) *Network {
	for index := range m.Networks {
		if m.Networks[index].ASN == asn {
			return &m.Networks[index]
		}
	}
	return nil
}

// ReadPrefixes returns what each router of network originates when it starts.
func (m *Inventory) ReadPrefixes(network Network) ([]api.Origination, error) {
	originations := make([]api.Origination, 0, network.PrefixCount)
	err := config.ScanFields(m.ResolvePath(network.PrefixFile), func(fields []string) error {
		prefix, err := netip.ParsePrefix(fields[0])
		var prependCount uint64
		if err == nil && len(fields) > 1 {
			prependCount, err = strconv.ParseUint(fields[1], 10, 8)
		}
		originations = append(originations, api.Origination{Prefix: prefix, PrependCount: uint8(prependCount)})
		return err
	})
	if errors.Is(err, config.ErrBlankList) && network.PrefixCount == 0 {
		return nil, nil
	}
	return originations, err
}
