package main

import (
	"errors"
	"go/parser"
	"go/token"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func parseRouterSource(t *testing.T, source string) []sourceFile {
	syntax, err := parser.ParseFile(token.NewFileSet(), "", "package router\n"+source, parser.ParseComments)
	require.NoError(t, err)
	return []sourceFile{{"router", syntax}}
}

func TestAlarmWithoutDescriptionFails(t *testing.T) {
	for source, expected := range map[string]string{
		`const alarmDown = "down"`: `expected the comment "alarmDown`,
		"// alarmDown (warning) means that it is down.\nconst alarmDown = \"down\"": `expected the comment "alarmDown`,
		`var _ = alarms.Raise("down", daemon.SeverityWarning, "")`:                  `"down" has no description`,
		`var _ = Alarm{Code: "down", Severity: SeverityCritical}`:                   `"down" has no description`,
	} {
		var output page
		addAlarms(&output, parseRouterSource(t, source))
		require.ErrorContains(t, errors.Join(output.errors...), expected, source)
	}
}

func TestSettingWithoutDescriptionFails(t *testing.T) {
	var output page
	addSettings(&output, parseRouterSource(t, "type Config struct {\n// ASN is the AS number.\nASN uint32\nListen string\n}"))
	require.ErrorContains(t, errors.Join(output.errors...), "router.Config.Listen has no description")
	require.Contains(t, output.text.String(), "| `asn` | uint32 | required | restart | The AS number. |")
}

func TestCommandOrFlagWithoutDescriptionFails(t *testing.T) {
	command := &cobra.Command{Use: "run", Run: func(*cobra.Command, []string) {}}
	command.Flags().Bool("force", false, "")
	(&cobra.Command{Use: "pathseal"}).AddCommand(command)
	var output page
	addCommandSection(&output, command, nil)
	require.EqualError(t, errors.Join(output.errors...),
		"command \"pathseal run\" has no description\nflag --force of \"pathseal run\" has no description")
}
