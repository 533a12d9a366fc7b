package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/enrolment"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// routerChange is one change of a member's routers, made in a CA's file or through its API.
type routerChange struct {
	editFile func(command *cobra.Command, configPath string, router ca.RouterConfig) error
	path     string
	// describeResult returns what is done, and what the CA does next.
	describeResult func(ca.RouterConfig) (done, next string)
}

// newRouterChangeCommand returns a command whose arguments are the name and, optionally, the address of router.
func newRouterChangeCommand(usage, summary string, router *ca.RouterConfig, change routerChange) *cobra.Command {
	command := newFleetCommand(usage+" [--config FILE]", summary, cobra.ExactArgs(1),
		func(command *cobra.Command, daemons *fleet.Fleet, _ []string) error {
			authority, err := daemons.FindMemberCA(command.Context(), 0)
			if err != nil {
				return err
			}
			request := api.RouterEnrolment{
				Name: router.Name, Address: router.Address, DialsCA: router.DialsCA, ASN: router.ASN, StandardRTR: router.StandardRTR,
				External: router.External, Position: authority.RequestPosition,
			}
			if err := authority.Post(command.Context(), change.path, request, nil); err != nil {
				return err
			}
			done, next := change.describeResult(*router)
			return printMessage(command, "%s. Next, %s.", done, next)
		})
	var configPath string
	command.Flags().StringVar(&configPath, "config", "", "change this configuration `FILE` of a CA, instead of asking the running one")
	sendRequest := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		router.Name, router.Address = arguments[0], strings.Join(arguments[1:], "")
		if !command.Flags().Changed("config") {
			return sendRequest(command, arguments)
		}
		if err := change.editFile(command, configPath, *router); err != nil {
			return err
		}
		done, next := change.describeResult(*router)
		return printMessage(command, "%s. After 'pathseal config reload ca', %s.", done, next)
	}
	return command
}

func newDecommissionRouterCommand() *cobra.Command {
	return newRouterChangeCommand("decommission-router NAME", "Remove a signing router", &ca.RouterConfig{}, routerChange{
		editFile: func(command *cobra.Command, configPath string, router ca.RouterConfig) error {
			return enrolment.DecommissionRouter(command.Context(), configPath, router.Name)
		},
		path: api.PathRouterDecommission,
		describeResult: func(ca.RouterConfig) (string, string) {
			return "Removed", "the CA drains and revokes the router's keys"
		},
	})
}

func newEnrolRouterCommand() *cobra.Command {
	var router ca.RouterConfig
	command := newRouterChangeCommand("enrol-router NAME (HOST:PORT | --dials-ca | --external)",
		"Add a signing router, by TLS name and API address", &router, routerChange{
			editFile: func(_ *cobra.Command, configPath string, router ca.RouterConfig) error {
				return enrolment.EnrolRouter(configPath, router)
			},
			path: api.PathRouterEnrol,
			describeResult: func(router ca.RouterConfig) (string, string) {
				if router.External {
					return "Enrolled", "certify the router's key with 'pathseal rollover enrol'"
				}
				return "Enrolled", "the CA delivers the router's first key"
			},
		})
	command.Args = cobra.RangeArgs(1, 2)
	command.Flags().BoolVar(&router.DialsCA, "dials-ca", false, "the router connects to the CA, so it needs no inbound port")
	command.Flags().BoolVar(&router.External, "external", false, "the router is another vendor's and generates its own keys")
	command.Flags().Var((*asnFlag)(&router.ASN), "asn", "the router's AS number, if it is an additional one of the member")
	command.Flags().BoolVar(&router.StandardRTR, "standard-rtr", false, "the router uses standard RTR caches and cannot report its view")
	return command
}
