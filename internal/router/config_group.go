package router

import (
	"errors"
	"fmt"

	"pathseal.example/pathseal/internal/node/config"
)

// applyPeerGroups gives each peer the settings of its group that it does not have itself.
func (c *Config) applyPeerGroups(files *config.Files) error {
	groups := map[string]*PeerConfig{}
	for index := range c.PeerGroups {
		group := &c.PeerGroups[index]
		var err error
		switch {
		case group.Name == "" || groups[group.Name] != nil:
			err = errors.New("name is required and must be unique")
		case group.Address != "":
			err = errors.New("address is a setting of one [[peer]]")
		case group.Group != "":
			err = errors.New("group is a setting of a [[peer]]: a group cannot be in another")
		}
		if err != nil {
			return fmt.Errorf("peer_group %.80q: %w", group.Name, config.AtIndex(err, "peer_group", index))
		}
		groups[group.Name] = group
	}
	var keySets []config.KeySet
	for index := range c.Peers {
		peer := &c.Peers[index]
		if peer.Group == "" {
			continue
		}
		if groups[peer.Group] == nil {
			return peer.locateError(config.AtKey(fmt.Errorf("no [[peer_group]] is named %.80q", peer.Group), "group"), index)
		}
		if keySets == nil {
			keySets = files.ListKeySets("peer")
		}
		ownKeys := keySets[index]
		ownKeys["name"] = true
		if ownKeys["bfd"] && !peer.BFD {
			ownKeys["bfd_interval"], ownKeys["bfd_multiplier"] = true, true
		}
		config.Inherit(peer, groups[peer.Group], ownKeys)
	}
	return nil
}
