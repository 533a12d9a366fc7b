package cli

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/identity"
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
	check func(path string, warnings *[]string) (*daemon.Common, error)
}

var configFormats = []configFormat{
	{identity.RoleRouter, []string{"router_id", "bgpsec", "peer", "originate"},
		func(path string, warnings *[]string) (*daemon.Common, error) {
			settings, err := router.LoadConfig(path)
			if err != nil {
				return nil, err
			}
			*warnings = append(*warnings, settings.ListWarnings()...)
			return &settings.Common, router.CheckConfig(path)
		}},
	{identity.RoleCache, []string{"tal_file", "tcp_listen", "push"}, func(path string, _ *[]string) (*daemon.Common, error) {
		settings, err := cache.LoadConfig(path)
		if err != nil {
			return nil, err
		}
		_, err = cache.LoadTAL(settings.TALFile.String())
		return &settings.Common, err
	}},
	{identity.RoleCA, []string{"certificate_file", "trust_anchor", "router", "roa"},
		func(path string, _ *[]string) (*daemon.Common, error) {
			settings, err := ca.LoadConfig(path)
			if err != nil {
				return nil, err
			}
			return &settings.Common, ca.CheckConfig(path)
		}},
	{identity.RoleRepo, []string{"replica"}, func(path string, _ *[]string) (*daemon.Common, error) {
		settings, err := repo.LoadConfig(path)
		if err != nil {
			return nil, err
		}
		return &settings.Common, nil
	}},
}

func newConfigCommand() *cobra.Command {
	return newGroupCommand("config", "Check and reload configuration files",
		&cobra.Command{Use: "check FILE", Short: "Check a configuration of any role and the files that it names", Args: cobra.ExactArgs(1),
			RunE: checkConfig},
		newFleetCommand("reload ROLE [NAME]", "Make running daemons of one role apply their configuration files", cobra.RangeArgs(1, 2),
			reloadConfigs))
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
		settings, err := format.check(path, &warnings)
		if err == nil && !settings.TLS.IsZero() {
			_, err = daemon.LoadCredentials(format.role, settings.TLS)
		}
		if err != nil {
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
