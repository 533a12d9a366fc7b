package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// routerQueryTimeout bounds the wait for routers that the CA asks again, or that are not enrolled.
const routerQueryTimeout = 5 * time.Second

func newASPACommand() *cobra.Command {
	return newGroupCommand("aspa", "Publish a member's providers, so that routers reject leaked and forged paths",
		newASPAChangeCommand(api.ASPASet+" PROVIDER...", "Replace the list of providers; 0 states that there are none"),
		newASPAChangeCommand(api.ASPAAdd+" PROVIDER...", "Add providers, before their sessions start"),
		newASPAChangeCommand(api.ASPARemove+" PROVIDER...", "Remove providers, after their sessions have ended"),
		newASPAChangeCommand(api.ASPAWithdraw, "Withdraw the ASPA, so that every network counts as a possible provider"),
		newMemberCACommand("list", "List the member's providers", cobra.NoArgs, listASPAs))
}

func listASPAs(command *cobra.Command, authority *fleet.Endpoint, _ []string) error {
	var aspas []api.ASPA
	if err := authority.Get(command.Context(), api.PathASPAs, &aspas); err != nil {
		return err
	}
	return printResult(command, aspas, func(output *textOutput) {
		output.addRow("CUSTOMER", "PUBLISHED", "PROVIDERS")
		for _, item := range aspas {
			output.addRow(fmt.Sprint("AS", item.Customer), formatYesNo(item.Published), formatProviders(item.Providers))
		}
	})
}

func formatProviders(providers []uint32) string {
	if len(providers) == 1 && providers[0] == 0 {
		return "none"
	}
	names := make([]string, len(providers))
	for index, asn := range providers {
		names[index] = fmt.Sprint("AS", asn)
	}
	return strings.Join(names, " ")
}

func newASPAChangeCommand(usage, summary string) *cobra.Command {
	var member uint32
	var change api.ASPAChange
	change.Operation, _, _ = strings.Cut(usage, " ")
	checkArguments := cobra.MinimumNArgs(1)
	if change.Operation == api.ASPAWithdraw {
		checkArguments = cobra.NoArgs
	}
	command := newFleetCommand(usage, summary, checkArguments, func(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
		for _, text := range strings.FieldsFunc(strings.Join(arguments, " "), func(r rune) bool { return r == ' ' || r == ',' }) {
			var provider asnFlag
			if err := provider.Set(text); err != nil && text != "0" && !strings.EqualFold(text, "AS0") {
				return config.InputErrorf("provider %.32q is invalid: %w, or 0 for none", text, err)
			}
			change.Providers = append(change.Providers, uint32(provider))
		}
		authority, err := daemons.FindMemberCA(command.Context(), member)
		if err != nil {
			return err
		}
		if change.Operation != api.ASPAWithdraw {
			change.Sessions = queryProviderSessions(command, daemons, authority.GetIdentity().ASN)
		}
		return changeASPA(command, authority, change)
	})
	flags := command.Flags()
	flags.Var((*asnFlag)(&member), "asn", "the member's AS number (default: that of the credentials)")
	flags.Var((*asnFlag)(&change.Customer), "customer", "another of the member's AS numbers")
	flags.BoolVar(&change.DryRun, "dry-run", false, "change nothing; exit with 1 if routes are at risk")
	if change.Operation != api.ASPAWithdraw {
		flags.BoolVar(&change.Force, "force", false, "make the change although routes are at risk")
	}
	return command
}

// queryProviderSessions asks the member's routers that the command knows, because the CA knows only the enrolled ones.
func queryProviderSessions(command *cobra.Command, daemons *fleet.Fleet, member uint32) []api.ProviderSession {
	ctx, cancel := context.WithTimeout(command.Context(), routerQueryTimeout)
	defer cancel()
	isRouter := identity.AcceptRole(member, identity.RoleRouter)
	sessions, err := fleet.Query(ctx, daemons, isRouter, func(router *fleet.Endpoint) ([]api.ProviderSession, error) {
		var status api.RouterStatus
		var peers []api.Peer
		if err := router.Get(ctx, api.PathRouterStatus, &status); err != nil {
			return nil, err
		}
		err := router.Get(ctx, api.PathPeers, &peers)
		return api.ListProviderSessions(router.GetIdentity().Name, status.ASN, peers), err
	})
	if err != nil {
		printWarnings(command, "the providers of these daemons were not checked: "+err.Error())
	}
	return sessions
}

func changeASPA(command *cobra.Command, authority *fleet.Endpoint, change api.ASPAChange) error {
	var result api.ASPAResult
	if err := authority.Post(command.Context(), api.PathASPAs, change, &result); err != nil {
		return err
	}
	err := printResult(command, result, func(output *textOutput) {
		verb := "would have"
		if result.Applied {
			verb = "has"
		}
		if len(result.Providers) == 0 {
			output.addLine("AS%d %s no ASPA.", result.Customer, verb)
		} else {
			output.addLine("AS%d %s the providers: %s.", result.Customer, verb, formatProviders(result.Providers))
		}
		for _, risk := range result.Risks {
			output.addLine("Risk: %s.", risk)
		}
		if len(result.UncheckedRouters) > 0 {
			output.addLine("Check the providers of these external routers yourself: %s.", strings.Join(result.UncheckedRouters, ", "))
		}
	})
	if err == nil && !result.Applied && len(result.Risks) > 0 {
		return errors.New("routes are at risk, so nothing was changed: list those providers, shut their sessions down, or add --force")
	}
	return err
}
