package cli

import (
	"encoding/json"
	"errors"
	"net/netip"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab/ageing"
	"pathseal.example/pathseal/internal/lab/audit"
	"pathseal.example/pathseal/internal/lab/bench/timeline"
	"pathseal.example/pathseal/internal/lab/forge"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/httpapi"
)

func registerSupervisorRoutes(mux *httpapi.Mux, m *inventory.Inventory, localNodes []*inventory.Node) {
	ageing.RegisterRoutes(mux, m, localNodes)
	audit.RegisterRoutes(mux, m, localNodes)
	scenario.RegisterRoutes(mux, m, localNodes)
	timeline.RegisterRoutes(mux, m, localNodes)
}

// scenarioResult is an audit report whose Passed also covers the scenario's events.
type scenarioResult struct {
	*audit.Report
	Passed bool   `json:"passed"`
	Error  string `json:"error,omitempty"`
}

// handleHangup modifies a command that must undo its faults before it exits.
// A closed terminal interrupts it, except under nohup, and a closed output pipe does not stop it.
func handleHangup(command *cobra.Command) *cobra.Command {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		signal.Ignore(syscall.SIGPIPE)
		if !signal.Ignored(syscall.SIGHUP) {
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
			defer stop()
			command.SetContext(ctx)
		}
		return run(command, arguments)
	}
	return command
}

func newLabRunCommand() *cobra.Command {
	var eventsPath string
	command := newManifestCommand("run DIR --events FILE", "Run a scenario on a started lab, then audit",
		func(command *cobra.Command, m *inventory.Inventory) error {
			ctx := command.Context()
			reporter := newProgress(command)
			s, warnings, err := scenario.Load(eventsPath)
			for _, warning := range warnings {
				reporter.Printf("warning: %s", warning)
			}
			if err != nil {
				return err
			}
			runErr := scenario.Run(ctx, m, s, reporter)
			if _, isInputError := errors.AsType[*config.InputError](runErr); isInputError {
				return runErr
			}
			if ctx.Err() != nil {
				return errors.Join(errors.New("the scenario was interrupted"), runErr)
			}
			report, err := audit.Run(ctx, m, audit.Options{Progress: reporter})
			if err != nil {
				return errors.Join(runErr, err)
			}
			if runErr == nil {
				return printAuditReport(command, report)
			}
			result := scenarioResult{Report: report, Error: runErr.Error()}
			return errors.Join(runErr, printResult(command, result, func(output *textOutput) {
				formatAuditReport(output, report)
				output.addLine("Scenario FAILED.")
			}))
		})
	command.Flags().StringVar(&eventsPath, "events", "", "scenario `FILE`")
	requireFlags(command, "events")
	return handleHangup(command)
}

func newLabFaultCommand() *cobra.Command {
	event := scenario.Event{ID: "fault"}
	var caches []string
	var updates string
	command := newManifestCommand("fault DIR TYPE", "Apply one scenario event, wait for its duration and undo it",
		func(command *cobra.Command, m *inventory.Inventory) error {
			event.Type = strings.ReplaceAll(command.Flags().Arg(1), "-", "_")
			for _, name := range caches {
				event.Caches = append(event.Caches, scenario.CacheName(name))
			}
			if err := json.Unmarshal([]byte(updates), &event.Updates); updates != "" && err != nil {
				return config.InputErrorf("--updates: %w", err)
			}
			if err := scenario.RunEvent(command.Context(), m, event, newProgress(command)); err != nil {
				return err
			}
			return printResult(command, event, func(output *textOutput) { output.addLine("The %s is over.", event.Type) })
		})
	command.Args = cobra.ExactArgs(2)
	command.Long = command.Short + ". An interrupt undoes it early.\n\nTYPE is one of " + strings.Join(scenario.EventTypes, ", ") + "."
	command.Example = `  pathseal lab fault lab crash --node replica:0 --disk wiped --duration 2
  pathseal lab fault lab partition --isolated as:64500 --scope all --duration 3`
	flags := command.Flags()
	event.Duration = flags.Float64("duration", 1, "`CYCLES` until the fault is undone")
	flags.Float64Var(&event.At, "at", 0, "`CYCLES` from now until the fault starts")
	flags.StringVar(&event.Node, "node", "", "crash, pause: the `NODE`, as replica:INDEX, cache:ASN, ca:ASN, router:NAME or as:ASN")
	flags.StringVar(&event.Disk, "disk", "", "crash: intact (default), wiped or restored")
	flags.Float64Var(&event.BackupAt, "backup-at", 0, "crash: `CYCLES` from now until the backup that --disk restored uses")
	flags.StringSliceVar(&event.Isolated, "isolated", nil, "partition: the `NODES` on one side")
	flags.StringVar(&event.Scope, "scope", "", "partition: repository, cache_router, view or all (default)")
	flags.StringSliceVar(&caches, "caches", nil, "cache_staleness: the caches' `ASNS`, or backup-INDEX")
	flags.Float64Var(&event.MaxAge, "max-age", 0, "cache_staleness: the age in `CYCLES` at which a cache may refresh")
	flags.StringVar(&event.Sender, "sender", "", "forged_update, replayed_update: the sending `ROUTER`")
	flags.StringVar(&event.Receiver, "receiver", "", "forged_update, replayed_update: the receiving `ROUTER`")
	flags.TextVar(&event.Prefix, "prefix", netip.Prefix{}, "forged_update, replayed_update: the announced `PREFIX`")
	flags.StringVar(&event.Expected, "expected", "", "forged_update, replayed_update: rejected, unsigned, no_effect or unspecified")
	flags.StringVar(&event.Mutation, "mutation", "",
		"forged_update: "+strings.Join(slices.Concat(forge.Mutations, forge.PackedMutations), ", "))
	flags.Float64Var(&event.CapturedAt, "captured-at", 0, "replayed_update: `CYCLES` from now until the capture")
	flags.StringVar(&event.Router, "router", "", "scheduled_rollover, emergency_rollover: the `ROUTER`")
	flags.BoolVar(&event.AllKeys, "all-keys", false, "emergency_rollover: also discard the standby key")
	flags.StringVar(&updates, "updates", "", "route_churn: the rows, as `JSON`")
	return handleHangup(command)
}

// soakResult sums the audits of a soak's labs.
type soakResult struct {
	Passed         bool `json:"passed"`
	RolloverCount  int  `json:"rollover_count"`
	ViolationCount int  `json:"violation_count"`
	// Labs holds each directory's report, without its list of rollovers.
	Labs map[string]*audit.Report `json:"labs"`
}

func newLabSoakCommand() *cobra.Command {
	var options scenario.SoakOptions
	command := &cobra.Command{
		Use:   "soak DIR...",
		Short: "Run seeded random rollovers and faults on started labs, then audit",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			var labs []*inventory.Inventory
			for _, directory := range directories {
				m, err := inventory.Load(directory)
				if err != nil {
					return err
				}
				defer m.CloseClients()
				labs = append(labs, m)
			}
			runErr := scenario.RunSoak(command.Context(), labs, options, newProgress(command))
			if _, isInputError := errors.AsType[*config.InputError](runErr); isInputError {
				return runErr
			}
			return errors.Join(runErr, auditSoak(command, labs, runErr == nil))
		},
	}
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "seed of the random scenarios")
	command.Flags().IntVar(&options.RolloverCount, "rollovers", 100, "number of rollovers, over all labs")
	command.Flags().IntVar(&options.FaultCount, "faults", 10, "number of faults, over all labs")
	return handleHangup(command)
}

func auditSoak(command *cobra.Command, labs []*inventory.Inventory, hasCompleted bool) error {
	result := soakResult{Labs: map[string]*audit.Report{}}
	for _, m := range labs {
		newProgress(command).Printf("Auditing %s", m.Directory)
		report, err := audit.Run(command.Context(), m, audit.Options{})
		if err != nil {
			return err
		}
		result.RolloverCount += len(report.Rollovers)
		for _, counts := range report.Promises {
			result.ViolationCount += counts.Violations
		}
		report.Rollovers = nil
		result.Labs[m.Directory] = report
	}
	result.Passed = hasCompleted && result.ViolationCount == 0
	return printAuditedResult(command, result, result.ViolationCount == 0, func(output *textOutput) {
		for _, m := range labs {
			formatViolations(output, m.Directory+": violation", result.Labs[m.Directory].Violations)
		}
		output.addLine("Rollovers finished: %d. Violations: %d.", result.RolloverCount, result.ViolationCount)
	})
}
