package cli

import (
	"context"
	"io"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/jointoken"
	"pathseal.example/pathseal/internal/operator/join"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/policy"
)

func newJoinCommand() *cobra.Command {
	var options join.Options
	var timeout time.Duration
	command := &cobra.Command{
		Use: "join TOKEN", Args: cobra.ExactArgs(1),
		Short: "Create this host's credentials and configuration from a token, and enrol it",
		Long: "Create this host's credentials and configuration from a token, and enrol it.\n\n" +
			"The token, from 'pathseal token create', decides the role and the name. With - it is read from standard input.",
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		token, err := readToken(arguments[0], command.InOrStdin())
		if err != nil {
			return err
		} else if timeout <= 0 {
			return config.InputErrorf("--wait %s must be positive", timeout)
		}
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		options.ReportDelay = func(err error) {
			command.PrintErrf("Waiting up to %s for an active CA:\n%s\n", timeout, escapeControls(err.Error(), "\n"))
		}
		result, err := join.Run(ctx, token, options)
		if err != nil {
			return err
		}
		return printResult(command, result, func(output *textOutput) { formatJoinResult(output, result) })
	}
	flags, settings := command.Flags(), &options.Settings.Router
	flags.StringVar(&options.Directory, "directory", "", "`DIR` for the files (default /etc/pathseal, or ~/.config/pathseal for an operator)")
	flags.DurationVar(&timeout, "wait", 2*time.Minute, "time limit for reaching an active CA")
	flags.StringVar(&options.Settings.Listen, "listen", "", "`HOST[:PORT]` for BGP, or a cache's RTR (default: every address)")
	flags.StringVar(&options.Settings.APIListen, "api-listen", "", "`HOST:PORT` for operators (default 127.0.0.1:8443; a cache's is 8444)")
	flags.TextVar(&settings.RouterID, "router-id", netip.Addr{}, "the BGP identifier (default: an IPv4 `ADDRESS` of this host)")
	flags.StringSliceVar(&settings.Caches, "cache", nil, "`HOST[:PORT]` of a cache of your own, which precedes those that the CA names")
	flags.Func("signature-format", "`FORMAT` of the router's signatures: bgpsec (the default) or packed",
		func(text string) error { return settings.SignatureFormat.UnmarshalText([]byte(text)) })
	flags.Func("originate", "a `PREFIX` to announce; repeat it or separate by commas", newListParser(&settings.Originate, policy.ParsePrefix))
	for role, description := range map[string]string{
		router.RoleProvider: "a provider", router.RoleCustomer: "a customer", router.RolePeer: "a peer, or another router of your AS",
	} {
		flags.Func(role, "`ASN@HOST[:PORT]` of "+description+"; repeat it or separate by commas",
			newListParser(&settings.Peers, func(text string) (router.PeerConfig, error) { return join.ParsePeer(text, role) }))
	}
	return command
}

// newListParser returns a flag's function that appends each of its comma-separated values to list.
func newListParser[T any](list *[]T, parse func(string) (T, error)) func(string) error {
	return func(text string) error {
		for field := range strings.SplitSeq(text, ",") {
			value, err := parse(strings.TrimSpace(field))
			if err != nil {
				return err
			}
			*list = append(*list, value)
		}
		return nil
	}
}

func readToken(argument string, input io.Reader) (token jointoken.Token, err error) {
	if argument == "-" {
		text, err := io.ReadAll(io.LimitReader(config.DecodeText(input), 2*jointoken.MaxTextBytes))
		if err != nil {
			return token, err
		}
		argument = string(text)
	}
	if token, err = jointoken.Parse(argument); err != nil {
		return token, &config.InputError{Err: err}
	}
	return token, nil
}

func formatJoinResult(output *textOutput, result join.Result) {
	output.addLine("Joined as %s. The credentials are in %s.", result.Holder, result.CredentialsDirectory)
	defaultDirectory, _ := join.GetDefaultOperatorDirectory()
	switch {
	case result.IsConfigKept:
		output.addLine("%s is unchanged. A running %s uses the new credentials by itself.", result.ConfigFile, result.Holder.Role)
	case result.ConfigFile != "":
		output.addLine("Start it with: pathseal %s run --config %s", result.Holder.Role, result.ConfigFile)
	case result.CredentialsDirectory != defaultDirectory:
		output.addLine("Name that directory in --credentials or PATHSEAL_CREDENTIALS.")
	}
}
