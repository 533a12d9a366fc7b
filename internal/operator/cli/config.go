package cli

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/hosting"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/enrolment"
	"pathseal.example/pathseal/internal/operator/fleet"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/router"
)

// configFormat is the configuration file of one role.
type configFormat struct {
	role identity.Role
	// keys are top-level keys that no other role has.
	keys []string
	// check loads a configuration and the files that it names.
	check func(path string, warnings *[]string) error
}

var configFormats = []configFormat{
	{identity.RoleRouter, []string{"router_id", "bgpsec", "peer", "originate"},
		func(path string, warnings *[]string) error {
			settings, err := router.LoadConfig(path)
			if err != nil {
				return err
			}
			*warnings = append(*warnings, settings.ListWarnings()...)
			return cmp.Or(router.CheckConfig(path), settings.CheckDataDirectory(),
				checkCredentials(path, identity.RoleRouter, settings.Common, nil))
		}},
	{identity.RoleCache, []string{"tal_file", "tcp_listen", "push"}, func(path string, _ *[]string) error {
		settings, err := cache.LoadConfig(path)
		if err != nil {
			return err
		}
		_, err = cache.LoadTAL(settings.TALFile.String())
		return cmp.Or(err, settings.CheckDataDirectory(),
			checkCredentials(path, identity.RoleCache, settings.Common, nil))
	}},
	{identity.RoleCA, []string{"certificate_file", "trust_anchor", "hosted_directory", "router", "roa"},
		func(path string, _ *[]string) error { return checkCAConfig(path) }},
	{identity.RoleRepo, []string{"replica"}, func(path string, _ *[]string) error {
		settings, err := repo.LoadConfig(path)
		if err != nil {
			return err
		}
		return cmp.Or(settings.CheckDataDirectory(), checkCredentials(path, identity.RoleRepo, settings.Common, settings.CheckIdentity))
	}},
}

// checkCredentials checks the TLS files that the configuration at path names. checkIdentity may be nil.
func checkCredentials(path string, role identity.Role, settings daemon.Common, checkIdentity func(identity.Identity) error) error {
	files := settings.TLS
	if files.IsZero() {
		return nil
	}
	credentials, err := daemon.LoadCredentials(role, files)
	if err != nil {
		return err
	}
	if err := settings.CheckCredentialValidity(credentials); err != nil {
		return config.NewFileError(files.CertFile.String(), err)
	}
	if checkIdentity == nil {
		return nil
	}
	if err := checkIdentity(credentials.Identity()); err != nil {
		return config.NewFileError(path, err)
	}
	return nil
}

func checkCAConfig(path string) error {
	settings, err := ca.LoadConfig(path)
	if err != nil {
		return err
	}
	if settings.HostedDirectory != "" {
		return cmp.Or(hosting.CheckConfig(settings), settings.CheckDataDirectory(),
			checkCredentials(path, identity.RoleHostedCA, settings.Common, nil))
	}
	return cmp.Or(ca.CheckConfig(path), settings.CheckDataDirectory(), enrolment.CheckMembersDirectory(settings),
		checkCredentials(path, identity.RoleCA, settings.Common, settings.CheckIdentity))
}

func newConfigCommand() *cobra.Command {
	return newGroupCommand("config", "Check and reload configuration files",
		&cobra.Command{Use: "check FILE", Short: "Check a configuration of any role and the files that it names", Args: cobra.ExactArgs(1),
			RunE: checkConfig},
		newFleetCommand("reload ROLE [NAME]", "Make running daemons of one role apply their configuration files", cobra.RangeArgs(1, 2),
			reloadConfigs),
		newConfigApplyCommand())
}

func newConfigApplyCommand() *cobra.Command {
	var pid int
	var timeout time.Duration
	command := &cobra.Command{Use: "apply FILE --pid PID", Short: "Reload a daemon on this host by a signal, and report the result",
		Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
			if pid <= 0 {
				return config.InputErrorf("--pid must be the process ID of the daemon that runs with %s", arguments[0])
			}
			var settings daemon.Common
			if err := config.LoadSubset(arguments[0], &settings); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := daemon.SignalReload(ctx, settings, pid); err != nil {
				return err
			}
			return printResult(command, map[string]any{"file": arguments[0], "reloaded": true},
				func(output *textOutput) { output.addLine("Reloaded %s.", arguments[0]) })
		}}
	command.Flags().IntVar(&pid, "pid", 0, "process ID of the daemon")
	command.Flags().DurationVar(&timeout, "timeout", 80*time.Second, "how long the daemon may take")
	return command
}

func checkConfig(command *cobra.Command, arguments []string) error {
	path := arguments[0]
	values := map[string]any{}
	if err := config.Load(path, &values); err != nil {
		return err
	}
	for _, format := range configFormats {
		if !slices.ContainsFunc(format.keys, func(key string) bool { return values[key] != nil }) {
			continue
		}
		warnings := []string{}
		if err := format.check(path, &warnings); err != nil {
			return err
		}
		return printResult(command, map[string]any{"file": path, "role": format.role, "valid": true, "warnings": warnings},
			func(output *textOutput) {
				output.addLine("%s: valid %s configuration", path, format.role)
				for _, warning := range warnings {
					output.addLine("Warning: %s", warning)
				}
			})
	}
	return config.NewFileError(path,
		errors.New("a required key is missing: router_id (router), tal_file (cache), certificate_file (ca) or [[replica]] (repo)"))
}

func reloadConfigs(command *cobra.Command, daemons *fleet.Fleet, arguments []string) error {
	nodes, err := daemons.ReloadConfigs(command.Context(), func(node identity.Identity) bool {
		return string(node.Role) == arguments[0] && (len(arguments) == 1 || node.Name == arguments[1])
	})
	if len(nodes) == 0 && err == nil {
		return config.InputErrorf("no daemon matches %q; ROLE is router, cache, ca or repo", arguments)
	}
	return printRows(command, nodes, err, func(output *textOutput) {
		for _, node := range nodes {
			output.addLine("Reloaded %s %s.", node.Role, node.Name)
		}
	})
}
