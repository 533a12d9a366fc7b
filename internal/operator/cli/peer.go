package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newPeerCommand() *cobra.Command {
	return newGroupCommand("peer", "Inspect and control BGP sessions",
		newRouterQueryCommand("list ROUTER", "List a router's BGP sessions", 1, listPeers),
		newPeerRoutesCommand(api.PeerRoutesReceived, "List a peer's routes as they were received"),
		newPeerRoutesCommand(api.PeerRoutesRejected, "List a peer's unused routes, each with the reason"),
		newPeerRoutesCommand(api.PeerRoutesAdvertised, "List the routes sent to a peer, after export policy"),
		newPeerActionCommand(api.PeerActionDrain, "Move traffic off a session that stays up (RFC 8326), until 'peer enable'", "Draining"),
		newPeerActionCommand(api.PeerActionShutdown, "Close a session and keep it closed, until 'peer enable'", "Shut down"),
		newPeerActionCommand(api.PeerActionEnable, "End a drain, a shutdown or a refusal after max_prefixes", "Enabled"),
		newPeerActionCommand(api.PeerActionReset, "Close a session, drop its routes and connect again", "Reset"))
}

func newPeerActionCommand(action, summary, verb string) *cobra.Command {
	request := api.PeerCommand{Action: action}
	usage := action + " ROUTER PEER"
	command := newRouterQueryCommand(usage, summary, 2, func(command *cobra.Command, router *fleet.Endpoint, arguments []string) error {
		request.Peer = arguments[0]
		if err := router.Post(command.Context(), api.PathPeerCommand, request, nil); err != nil {
			return err
		}
		return printResult(command, request, func(output *textOutput) { output.addLine("%s peer %q at %s.", verb, request.Peer, router) })
	})
	if action == api.PeerActionShutdown || action == api.PeerActionReset {
		command.Flags().StringVar(&request.Message, "message", "", "`TEXT` of at most 255 bytes for the peer's operator")
	}
	return command
}

func listPeers(command *cobra.Command, router *fleet.Endpoint, _ []string) error {
	peers := []api.Peer{}
	if err := router.Get(command.Context(), api.PathPeers, &peers); err != nil {
		return err
	}
	return printResult(command, peers, func(output *textOutput) {
		output.addRow("PEER", "ASN", "ROLE", "STATE", "ESTABLISHED", "BGPSEC", "PACKED",
			"SIGNED", "UNSIGNED", "PENDING", "INVALID", "FILTERED", "ADVERTISED", "LAST ERROR")
		for _, peer := range peers {
			received, state := peer.Received, peer.State
			if peer.ShutDown {
				state = "shutdown"
			} else if peer.Draining {
				state += ",draining"
			}
			output.addRow(peer.Name, peer.ASN, peer.Role, state, formatRelativeTime(peer.EstablishedAt),
				formatYesNo(peer.BGPsec), formatYesNo(peer.Packed), received.Valid+received.Stale+received.Retired,
				received.Unsigned, received.Pending, received.Invalid, received.Filtered, peer.AdvertisedCount, cmp.Or(peer.LastError, emptyCell))
		}
		for _, peer := range peers {
			if peer.UnconvertibleCount > 0 {
				output.addLine("%s lacks the packed format, so it gets %d packed routes unsigned.", peer.Name, peer.UnconvertibleCount)
			}
		}
	})
}
