package cli

import (
	"net/url"
	"strconv"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newRouteSearchCommand() *cobra.Command {
	var pathExpression, pathState string
	var asns, communities []string
	var isBestOnly bool
	searchRoutes := func(command *cobra.Command, router *fleet.Endpoint, arguments []string) error {
		query := url.Values{
			"as_path": {pathExpression}, "as_path_contains": asns, "community": communities, "path_state": {pathState},
			"best": {strconv.FormatBool(isBestOnly)}, "within": arguments,
		}
		return printRouteList(command, router, api.PathRouteSearch+"?"+query.Encode(), headingPeer)
	}
	command := newRouterQueryCommand("search ROUTER [COVERING_PREFIX]", "List the usable routes that meet all conditions", 1, searchRoutes)
	command.Args = cobra.RangeArgs(1, 2)
	flags := command.Flags()
	flags.StringVar(&pathExpression, "as-path", "", "regular `EXPRESSION` over the path, such as _64510$")
	flags.StringSliceVar(&asns, "as-path-contains", nil, "the path has one of these `ASNS` or ranges")
	flags.StringSliceVar(&communities, "community", nil, "the route has one of these `COMMUNITIES`, such as 64500:* or 64500:1:2")
	flags.StringVar(&pathState, "path-state", "", "`STATE`: valid, unsigned or local")
	flags.BoolVar(&isBestOnly, "best", false, "list only selected routes")
	return command
}
