package view

import (
	"context"
	"fmt"
	"net"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/renewal"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// ListRenewalPaths returns a function for each Pathseal cache that sends a renewal request the way that the RTR session takes.
func (c *Client) ListRenewalPaths() (sends []renewal.SendFunc) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, session := range c.listSessions() {
		if session.isPlainTCP || session.isROASource {
			continue
		}
		address, cache, isRelayed := session.address, c.identities[session.address], session.direct != nil
		sends = append(sends, func(ctx context.Context, request identity.RenewalRequest) (answer api.RenewalAnswer, err error) {
			var socket net.Conn
			if isRelayed {
				socket, _, err = c.options.Relay.DialCache(cache)
			} else {
				socket, err = host.Dial(ctx, &net.Dialer{}, address)
			}
			if err == nil {
				answer, err = rtr.SendRenewalRequest(ctx, socket, c.options.Credentials, request)
			}
			if err != nil {
				return answer, fmt.Errorf("cache %s: %w", address, err)
			}
			return answer, nil
		})
	}
	return sends
}
