package cli

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/bgp/mrt"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/operator/fleet"
)

func newRouteCommand() *cobra.Command {
	var announcement api.Origination
	announce := newRouterQueryCommand("announce ROUTER PREFIX", "Originate a prefix until the router restarts", 2,
		func(command *cobra.Command, router *fleet.Endpoint, arguments []string) error {
			return sendOrigination(command, router, arguments[0], announcement, "Announced")
		})
	announce.Flags().Uint8Var(&announcement.PrependCount, "prepend", 0, "`COUNT` of extra copies of the router's ASN")
	withdraw := newRouterQueryCommand("withdraw ROUTER PREFIX", "Stop originating a prefix until the router restarts", 2,
		func(command *cobra.Command, router *fleet.Endpoint, arguments []string) error {
			return sendOrigination(command, router, arguments[0], api.Origination{Withdraw: true}, "Withdrew")
		})
	return newGroupCommand("route", "Inspect, originate, export and import routes", announce, withdraw, newRouteSearchCommand(),
		newRouterQueryCommand("import ROUTER FILE",
			"Replace the imported routes with those of an MRT dump, until the router restarts", 2, importRoutes),
		newRouterQueryCommand("show ROUTER PREFIX|ADDRESS", "Explain each hop of every route to a prefix", 2, showRoutes),
		newRouterQueryCommand("summary ROUTER", "Count routes by state", 1, showRouteSummary),
		newRouterQueryCommand("export ROUTER FILE", "Save the routing table as MRT (TABLE_DUMP_V2)", 2, exportRoutes))
}

func sendOrigination(
	command *cobra.Command, router *fleet.Endpoint, prefixText string, origination api.Origination, verb string,
) (err error) {
	origination.Prefix, err = fleet.ParsePrefix(prefixText)
	if err != nil {
		return err
	}
	if err := router.Post(command.Context(), api.PathOriginate, []api.Origination{origination}, nil); err != nil {
		return err
	}
	return printResult(command, origination, func(output *textOutput) { output.addLine("%s %s at %s.", verb, origination.Prefix, router) })
}

func showRoutes(command *cobra.Command, router *fleet.Endpoint, arguments []string) error {
	detail, err := router.FetchRoutes(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	return printResult(command, detail, func(output *textOutput) {
		if len(detail.Routes) == 0 {
			output.addLine("No route to %s at %s.", arguments[0], router)
			return
		}
		output.addLine("%s at %s (* marks the best route)", detail.Prefix, router)
		for _, route := range detail.Routes {
			formatRouteDetail(output, route)
		}
	})
}

func formatRouteDetail(output *textOutput, route api.Route) {
	marker := " "
	source := "originated here, origin " + route.OriginState
	if route.Best {
		marker = "*"
	}
	if route.Peer != "" {
		source = fmt.Sprintf("from %s, local preference %d, origin %s", route.Peer, route.LocalPref, route.OriginState)
	}
	if route.Peer != "" && route.ASPAState != "" { // A router of release 0.3.0 has none.
		source += ", ASPA " + route.ASPAState
	}
	if route.Retained {
		source += ", retained by graceful restart"
	}
	output.addLine("\n%s %s, %s", marker, route.State, source)
	if len(route.Communities) > 0 {
		output.addLine("  communities %s", strings.Join(route.Communities, " "))
	}
	for _, hop := range route.Hops {
		network := fmt.Sprintf("    AS%d", hop.ASN)
		key := emptyCell
		if hop.Count != 1 {
			network += fmt.Sprintf(" x%d", hop.Count)
		}
		if !hop.SKI.IsZero() {
			key = "key " + hop.SKI.String()
		}
		output.addRow(network, key, hop.Result)
	}
	if route.SignatureFormat == model.FormatPacked {
		output.addLine("  signature format %s, set size %d", route.SignatureFormat, len(route.PrefixSet))
	} else if route.SignatureFormat != "" {
		output.addLine("  signature format %s", route.SignatureFormat)
	}
	if route.Reason != "" {
		output.addLine("  not used: %s", route.Reason)
	}
	if route.Blackhole {
		output.addLine("  blackhole")
	} else if route.NextHop.IsValid() {
		output.addLine("  next hop %s", route.NextHop)
	}
	if route.CustomersOnly {
		output.addLine("  not for providers and peers")
	}
}

func showRouteSummary(command *cobra.Command, router *fleet.Endpoint, _ []string) error {
	var status api.RouterStatus
	if err := router.Get(command.Context(), api.PathRouterStatus, &status); err != nil {
		return err
	}
	summary := struct {
		api.RouteSummary
		SignatureLosses   uint64       `json:"signature_losses"`
		LastSignatureLoss netip.Prefix `json:"last_signature_loss,omitzero"`
	}{status.Routes, status.Counters.SignatureLosses, status.LastSignatureLoss}
	return printResult(command, summary, func(output *textOutput) {
		output.addRow("STATE", "BEST", "RECEIVED")
		output.addRow("valid", summary.Best.Valid, summary.Received.Valid)
		output.addRow("stale", summary.Best.Stale, summary.Received.Stale)
		output.addRow("retired", summary.Best.Retired, summary.Received.Retired)
		output.addRow("unsigned", summary.Best.Unsigned, summary.Received.Unsigned)
		output.addRow("pending", emptyCell, summary.Received.Pending)
		output.addRow("invalid", emptyCell, summary.Received.Invalid)
		output.addRow("filtered", emptyCell, summary.Received.Filtered)
		output.addRow("local", summary.Best.Local, emptyCell)
		if summary.SignatureLosses > 0 {
			output.addLine("\nSigned best routes that an unsigned one has replaced since the start: %d. The last is %s.",
				summary.SignatureLosses, summary.LastSignatureLoss)
		}
	})
}

func exportRoutes(command *cobra.Command, router *fleet.Endpoint, arguments []string) error {
	step := newProgress(command).Start("Exporting the table", 0)
	defer step.Abort()
	stream, err := router.OpenStream(command.Context(), api.PathTableMRT)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	if err := durable.WriteStream(arguments[0], stream, 0o644); err != nil {
		return err
	}
	step.Done()
	return printWrittenFiles(command, arguments[0])
}

func importRoutes(command *cobra.Command, router *fleet.Endpoint, arguments []string) error {
	var status api.RouterStatus
	if err := router.Get(command.Context(), api.PathRouterStatus, &status); err != nil {
		return err
	}
	dump, err := mrt.ReadFile(arguments[0], status.ASN)
	if err != nil {
		return config.NewFileError(arguments[0], err)
	}
	result := struct {
		api.ReceivedCounts
		Skipped map[string]int `json:"skipped"`
	}{Skipped: dump.SkippedCounts}
	if err := router.Upload(command.Context(), api.PathTableMRT, dump.NewReader(), &result.ReceivedCounts); err != nil {
		return err
	}
	return printResult(command, result, func(output *textOutput) {
		output.addLine("Imported %d routes at %s; %d more have an invalid origin.", result.Unsigned, router, result.Invalid)
		if len(dump.SkippedCounts) > 0 {
			output.addLine("Skipped entries: %s.", dump.FormatSkippedCounts())
		}
	})
}

func newViewCommand() *cobra.Command {
	return newGroupCommand("view", "Inspect the RPKI data that a router validates against",
		newRouterQueryCommand("show ROUTER", "Show a router's view and its caches", 1, showView))
}

func showView(command *cobra.Command, router *fleet.Endpoint, _ []string) error {
	var view api.ViewStatus
	if err := router.Get(command.Context(), api.PathView, &view); err != nil {
		return err
	}
	return printResult(command, view, func(output *textOutput) {
		output.addRow("State", view.State)
		output.addRow("Age", fmt.Sprintf("%.1f s", view.AgeSeconds))
		output.addRow("Position", fmt.Sprintf("epoch %d, serial %d", view.Epoch, view.Serial))
		output.addRow("Router keys", view.KeyCount)
		output.addRow("ROA payloads", view.ROACount)
		output.addRow("ASPAs", view.ASPACount)
		if len(view.Caches) > 0 {
			output.addLine("")
			output.addRow("CACHE", "CONNECTED", "SELECTED", "LAST ERROR")
		}
		for _, cache := range view.Caches {
			output.addRow(cache.Address, formatYesNo(cache.Connected), formatYesNo(cache.Selected), cmp.Or(cache.LastError, emptyCell))
			if relay := cache.Relay; relay != nil {
				output.addRow("  through "+cmp.Or(relay.Peer, "no peer"), formatYesNo(relay.Connected), emptyCell, cmp.Or(relay.LastError, emptyCell))
			}
		}
		addViewSources(output, view)
	})
}
