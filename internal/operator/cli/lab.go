package cli

import (
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/ageing"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/lightweight"
	"pathseal.example/pathseal/internal/lab/supervisor"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
)

func newLabCommand() *cobra.Command {
	return newGroupCommand("lab", "Run a whole federation as processes on one or several hosts",
		newLabInitCommand(),
		newLabUpCommand(),
		newLabStatusCommand(),
		newLabTraceCommand(),
		newLabKeysCommand(),
		newLabAgeCommand(),
		newLabRunCommand(),
		newLabFaultCommand(),
		newLabSoakCommand(),
		newLabAuditCommand(), newLabRecordFaultCommand(),
		newLabDownCommand(),
		newLabSuperviseCommand(),
	)
}

// newManifestCommand returns a command whose one argument is a lab directory.
func newManifestCommand(use, summary string, run func(*cobra.Command, *inventory.Inventory) error) *cobra.Command {
	return &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		m, err := inventory.Load(arguments[0])
		if err != nil {
			return err
		}
		defer m.CloseClients()
		return run(command, m)
	}}
}

// checkPrefixCount refuses an explicit --prefixes 0, which the lab would take for the default.
func checkPrefixCount(command *cobra.Command, prefixCount int) error {
	if command.Flags().Changed("prefixes") && prefixCount < 1 {
		return config.InputErrorf("--prefixes %d is invalid: expected at least 1", prefixCount)
	}
	return nil
}

func newLabInitCommand() *cobra.Command {
	options := lab.InitOptions{Ports: lab.DefaultPorts}
	var issueROAs bool
	command := &cobra.Command{
		Use:   "init DIR (--preset NAME | --topology INPUT_DIR)",
		Short: "Create a lab directory with the keys and configuration of every node",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkPrefixCount(command, options.PrefixCount); err != nil {
				return err
			}
			if command.Flags().Changed("roas") {
				options.ROAs = &issueROAs
			}
			m, err := lab.Init(command.Context(), arguments[0], options, newProgress(command))
			if err != nil {
				return err
			}
			return printCreatedLab(command, m)
		},
	}
	addTopologyFlags(command, &options.TopologyOptions)
	addFormatFlags(command, &options.FormatOptions, "packed, bgpsec or mixed")
	flags := command.Flags()
	flags.BoolVar(&options.AllSigning, "all-signing", false, "make every router a signing router")
	flags.DurationVar(&options.Cycle, "cycle", daemon.DefaultCycle, "cache refresh interval, from which other timers derive")
	flags.BoolVar(&options.Push, "push", true, "let caches long-poll the repository")
	flags.StringSliceVar(&options.Hosts, "hosts", nil, "spread the nodes over the hosts `A,B,...` (default: a loopback address)")
	flags.StringSliceVar(&options.FederationHosts, "federation-hosts", nil,
		"run the replicas, the trust anchor and the backup caches on the further hosts `A,B,...`")
	flags.Var(&options.Ports, "ports", "range of the TCP ports that the lab listens on")
	flags.BoolVar(&issueROAs, "roas", false, "issue ROAs (default: up to 100 routers and 20,000 prefixes)")
	flags.BoolVar(&options.ASPA, "aspa", false, "publish the providers of each network that has a CA")
	flags.BoolVar(&options.Direct, "direct", false, "leave BGP links without proxies, for benchmarks; rules out faults on them")
	flags.BoolVar(&options.BFD, "bfd", false, "run BFD on every BGP link")
	flags.BoolVar(&options.RouteReflectors, "route-reflectors", false, "give each network two route reflectors instead of a full iBGP mesh")
	flags.BoolVar(&options.HostedCAs, "hosted-cas", false, "run the members' CAs in one process of the federation")
	flags.BoolVar(&options.DialCAs, "dial-cas", false, "make signing routers connect to their CAs, as joined routers do")
	flags.BoolVar(&options.StandbyCAs, "standby-cas", false, "give each member a standby CA")
	flags.DurationVar(&options.HoldTime, "hold-time", 0, "BGP hold time (default: from the cycle and the size of the lab)")
	flags.DurationVar(&options.CertificateLifetime, "certificate-lifetime", 0, "lifetime of the memberships and the nodes' TLS certificates")
	flags.DurationVar(&options.KeyLifetime, "key-lifetime", 0, "age at which a router key is overdue (default 720h)")
	flags.Uint32Var(&options.SampleOneIn, "sample-one-in", 0,
		"record the signatures of one prefix in `N` for the audit (default: from the size of the lab)")
	return command
}

func addTopologyFlags(command *cobra.Command, options *lab.TopologyOptions) {
	flags := command.Flags()
	flags.StringVar(&options.Preset, "preset", "", "generate the topology `NAME`: small, storm, regional, norrland or continental")
	flags.Func("scale", "multiply the networks, routers and prefixes of the continental preset by `F`", func(text string) error {
		scale, err := strconv.ParseFloat(text, 64)
		options.Scale = &scale
		return err
	})
	flags.StringVar(&options.TopologyDirectory, "topology", "", "read as-rel.txt, pfx2as.txt, routers.csv and links.csv from `INPUT_DIR`")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the preset")
	flags.IntVar(&options.PrefixCount, "prefixes", 0, "number of prefixes (default: that of the preset)")
	flags.StringVar(&options.PreferSigned, "prefer-signed", "",
		"when selection prefers signed routes: before-path-length (default) or after-path-length")
}

func addFormatFlags(command *cobra.Command, options *lab.FormatOptions, choices string) {
	flags := command.Flags()
	flags.StringVar((*string)(&options.SignatureFormat), "signature-format", string(lab.DefaultSignatureFormat),
		"signature `FORMAT`: "+choices)
	flags.Uint16Var(&options.MaxSetSize, "max-set-size", 0, "at most `N` prefixes under one packed signature (default 256)")
	flags.BoolVar(&options.BatchSignatures, "batch-signatures", options.BatchSignatures, "let up to 32 packed attestations share a signature")
}

func printCreatedLab(command *cobra.Command, m *inventory.Inventory) error {
	routerCount, signingRouterCount := len(m.ListNodes(identity.RoleRouter)), len(lab.ListSigningRouters(m))
	estimate := lab.EstimateMemory(m, m.Nodes)
	result := map[string]any{
		"directory": m.Directory, "hosts": m.ListHosts(), "network_count": len(m.Networks), "node_count": len(m.Nodes),
		"router_count": routerCount, "signing_router_count": signingRouterCount, "prefix_count": m.PrefixCount,
		"estimated_memory_bytes": estimate,
	}
	return printResult(command, result, func(output *textOutput) {
		output.addLine("Created %s: %d networks, %d routers (%d signing), %d prefixes.",
			m.Directory, len(m.Networks), routerCount, signingRouterCount, m.PrefixCount)
		output.addLine("'pathseal lab up' will start %d processes, which need about %s of memory.",
			len(m.FilterNodes(func(node *inventory.Node) bool { return node.HostedBy == "" })), lab.FormatBytes(estimate))
	})
}

func newLabUpCommand() *cobra.Command {
	var options lab.UpOptions
	const summary = "Start this host's nodes and return once the lab has converged"
	command := newManifestCommand("up DIR", summary, func(command *cobra.Command, m *inventory.Inventory) error {
		ctx := command.Context()
		reporter := newProgress(command)
		startTime := time.Now()
		instance, err := lab.Up(ctx, m, options, reporter)
		if err != nil {
			return err
		}
		reporter.Printf("Converged %.1fs after the start", time.Since(startTime).Seconds())
		if err := instance.Detach(); err != nil {
			return err
		}
		return printLabStatus(command, instance.Status)
	})
	flags := command.Flags()
	flags.StringVar(&options.Host, "host", "", "this machine's `NAME` in the lab's --hosts")
	flags.BoolVar(&options.Force, "force", false, "start even if the memory estimate exceeds the available memory")
	flags.DurationVar(&options.StallTimeout, "timeout", lab.DefaultStallTimeout, "fail after this long without progress")
	flags.BoolVar(&options.KeepOnFailure, "keep", false, "leave the processes running after a failure or an interruption")
	return command
}

func newLabAgeCommand() *cobra.Command {
	const summary = "Change paths and originations as a month of churn does"
	return newManifestCommand("age DIR", summary, func(command *cobra.Command, m *inventory.Inventory) error {
		if err := ageing.Run(command.Context(), m, m.Seed, newProgress(command)); err != nil {
			return err
		}
		return printLabStatus(command, lab.GetStatus(command.Context(), m, false))
	})
}

func newLabDownCommand() *cobra.Command {
	var host string
	const summary = "Stop every process of the lab and keep its files"
	command := newManifestCommand("down DIR", summary, func(command *cobra.Command, m *inventory.Inventory) error {
		if err := lab.Down(command.Context(), m, host); err != nil {
			return err
		}
		return printResult(command, map[string]bool{"stopped": true}, func(output *textOutput) { output.addLine("Stopped.") })
	})
	command.Flags().StringVar(&host, "host", "", "stop only the nodes of the host `NAME`")
	return command
}

// newLabSuperviseCommand returns the command that supervisor.Launch runs.
func newLabSuperviseCommand() *cobra.Command {
	var index int
	command := &cobra.Command{Use: "supervise DIR", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return supervisor.Run(command.Context(), arguments[0], index, supervisor.Options{
				RegisterRoutes: registerSupervisorRoutes, RunLightweightNode: lightweight.NewHost().RunNode,
			})
		}}
	command.Flags().IntVar(&index, "index", 0, "index of the supervisor in the inventory")
	return command
}
