package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/jointoken"
	"pathseal.example/pathseal/internal/operator/fleet"
)

const (
	defaultTokenLifetime = 24 * time.Hour
	// caSearchTimeout bounds the wait for the daemons of --server whose role is unknown.
	caSearchTimeout = 5 * time.Second
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Manage the tokens with which routers, caches and operators join",
		newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
}

func newTokenCreateCommand() *cobra.Command {
	var request api.JoinTokenRequest
	var memberASN uint32
	command := newFleetCommand("create ROLE NAME", "Print a single-use token for one router, cache, operator or viewer", cobra.ExactArgs(2),
		func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
			request.Role, request.Name = identity.Role(arguments[0]), arguments[1]
			authority, err := daemons.FindMemberCA(command.Context(), memberASN)
			if err != nil {
				return err
			}
			if len(request.Addresses) == 0 {
				request.Addresses = listCAAddresses(command, daemons, authority.GetIdentity().ASN)
			}
			var token api.JoinToken
			if err := authority.Post(command.Context(), api.PathJoinTokens, request, &token); err != nil {
				return err
			}
			return printNewToken(command, token, request.Addresses)
		})
	flags := command.Flags()
	flags.Var((*asnFlag)(&memberASN), "asn", "the member's AS number (default: that of the credentials)")
	flags.Var((*asnFlag)(&request.RouterASN), "router-asn", "the router's AS number; by default the enrolled one, or the member's own")
	flags.DurationVar((*time.Duration)(&request.Lifetime), "lifetime", defaultTokenLifetime, "time until the token expires, at most 720h")
	flags.StringSliceVar(&request.Addresses, "ca", nil, "`HOST:PORT` at which the new host reaches each CA (default: the CAs of --server)")
	flags.BoolVar(&request.Replace, "replace", false, "admit the name of an enrolled router; the join revokes its earlier credentials")
	return command
}

// printNewToken writes only the token to standard output, so that a script can take it.
func printNewToken(command *cobra.Command, token api.JoinToken, addresses []string) error {
	command.PrintErrln(escapeControls(fmt.Sprintf("Token %s lets one host join as %s at %s, until %s. Keep it secret.",
		token.ID, token.Holder, strings.Join(addresses, ", "), token.ExpiresAt.Format(time.RFC3339)), ""))
	return printResult(command, token, func(output *textOutput) { output.addLine("%s", token.Token) })
}

// listCAAddresses returns the active and standby CAs of network asn. It warns about each daemon that may be another.
func listCAAddresses(command *cobra.Command, daemons *fleet.Fleet, asn uint32) (addresses []string) {
	ctx, cancel := context.WithTimeout(command.Context(), caSearchTimeout)
	defer cancel()
	isCA := identity.AcceptRole(asn, identity.RoleCA)
	_, _ = fleet.Query(ctx, daemons, isCA, func(*fleet.Endpoint) ([]struct{}, error) { return nil, nil }) // It identifies them.
	for _, endpoint := range daemons.Endpoints {
		if node := endpoint.GetIdentity(); isCA(node) {
			addresses = append(addresses, endpoint.Address)
		} else if node.Role == "" {
			printWarnings(command, endpoint.Address+" does not answer, so the token omits it; if it is a standby CA, list every CA in --ca")
		}
	}
	return addresses
}

func printTokens(command *cobra.Command, result any, tokens ...api.JoinToken) error {
	return printResult(command, result, func(output *textOutput) {
		output.addRow("ID", "ROLE", "NAME", "STATE", "EXPIRES", "USED FROM", "CREATED BY")
		for _, token := range tokens {
			output.addRow(token.ID, token.Holder.Role, token.Holder.Name, token.State, formatRelativeTime(token.ExpiresAt),
				cmp.Or(token.UsedFrom, emptyCell), token.CreatedBy)
		}
	})
}

func newTokenListCommand() *cobra.Command {
	return newMemberCACommand("list", "List the member's tokens, and where each was used", cobra.NoArgs,
		func(command *cobra.Command, authority *fleet.Endpoint, _ []string) error {
			var tokens []api.JoinToken
			if err := authority.Get(command.Context(), api.PathJoinTokens, &tokens); err != nil {
				return err
			}
			return printTokens(command, tokens, tokens...)
		})
}

func newTokenRevokeCommand() *cobra.Command {
	return newMemberCACommand("revoke ID", "End an unused token", cobra.ExactArgs(1),
		func(command *cobra.Command, authority *fleet.Endpoint, arguments []string) error {
			input := api.JoinTokenRevocation{ID: arguments[0]}
			if token, err := jointoken.Parse(input.ID); err == nil {
				input.ID = jointoken.FormatID(token.Secret.ComputeDigest())
			}
			var token api.JoinToken
			if err := authority.Post(command.Context(), api.PathJoinTokenRevoke, input, &token); err != nil {
				return err
			}
			return printTokens(command, token, token)
		})
}
