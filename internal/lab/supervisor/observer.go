package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	pathObserver = "/v1/lab/observer"
	// observerMarker starts the part of a router's configuration that SetObserver replaces.
	observerMarker = "\n# The peer below belongs to a running benchmark.\n"
)

// Observer is a passive customer of a router that is sent only the prefixes within Block.
type Observer struct {
	Address string       `json:"address"`
	ASN     uint32       `json:"asn"`
	Block   netip.Prefix `json:"block"`
}

// SetObserver replaces the observer in the configuration of router and reloads it. A nil observer removes it.
func (c *Client) SetObserver(ctx context.Context, router *inventory.Node, observer *Observer) error {
	err := c.sendRequest(ctx, router.SupervisorIndex, pathObserver, operation{Nodes: []string{router.ID}, Observer: observer}, nil)
	if err != nil {
		return err
	}
	return c.inventory.Post(ctx, router, api.PathReload, nil, nil)
}

func (s *supervisor) writeObserver(node *inventory.Node, o operation) error {
	path := s.inventory.ResolvePath(node.ConfigFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	text, _, _ = bytes.Cut(text, []byte(observerMarker))
	if o.Observer != nil {
		peerTable, err := toml.Marshal(map[string][]map[string]any{"peer": {{
			"name": "observer", "address": o.Observer.Address, "asn": o.Observer.ASN, "role": "customer", "passive": true,
			"export_allow": []string{fmt.Sprintf("%s le %d", o.Observer.Block, o.Observer.Block.Addr().BitLen())},
		}}})
		if err != nil {
			return err
		}
		text = slices.Concat(text, []byte(observerMarker), peerTable)
	}
	return durable.WriteFile(path, text, 0o640)
}
