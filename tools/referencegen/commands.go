package main

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"pathseal.example/pathseal/internal/operator/cli"
)

// flagRow is a flag as the page shows it. Commands whose flags have equal rows share one.
type flagRow struct{ syntax, meaning string }

func addCommands(output *page, _ []sourceFile) {
	root := cli.NewRootCommand()
	exampleCommand, _, _ := root.Find([]string{"view", "show"})
	commonRows := listFlagRows(output, exampleCommand)
	output.addParagraph("## Common flags")
	output.addParagraph("Every command takes `--json`. Those marked † also take the other flags of this table.")
	output.startTable("Flag", "Meaning")
	for _, row := range slices.Concat(listFlagRows(output, root), commonRows) {
		output.addRow(row.syntax, row.meaning)
	}
	for _, group := range root.Groups() {
		output.addParagraph("## " + group.ID)
		for _, command := range root.Commands() {
			if command.GroupID == group.ID {
				addCommandSection(output, command, commonRows)
			}
		}
	}
}

// addCommandSection describes a top-level command and its subcommands.
func addCommandSection(output *page, parent *cobra.Command, commonRows []flagRow) {
	output.addParagraph("### " + parent.Name())
	output.startTable("Command", "Effect")
	var rows []flagRow
	commandNames := map[flagRow][]string{}
	commands := listRunnableCommands(parent)
	for _, command := range commands {
		if command.Short == "" {
			output.addErrorf("command %q has no description", command.CommandPath())
		}
		usage := formatCode(strings.TrimPrefix(command.Parent().CommandPath()+" "+command.Use, "pathseal "))
		commandRows := listFlagRows(output, command)
		ownRows := slices.DeleteFunc(slices.Clone(commandRows), func(row flagRow) bool { return slices.Contains(commonRows, row) })
		if len(commandRows)-len(ownRows) == len(commonRows) {
			usage, commandRows = usage+" †", ownRows
		}
		output.addRow(usage, formatHelp(cmp.Or(command.Long, command.Short+".")))
		for _, row := range commandRows {
			if commandNames[row] == nil {
				rows = append(rows, row)
			}
			commandNames[row] = append(commandNames[row], command.Name())
		}
	}
	if len(rows) == 0 {
		return
	}
	output.startTable("Flag", "Of", "Meaning")
	for _, row := range rows {
		output.addRow(row.syntax, strings.Join(commandNames[row], ", "), row.meaning)
	}
}

func listRunnableCommands(parent *cobra.Command) (commands []*cobra.Command) {
	if parent.Runnable() && !parent.Hidden {
		commands = append(commands, parent)
	}
	for _, command := range parent.Commands() {
		commands = append(commands, listRunnableCommands(command)...)
	}
	return commands
}

func listFlagRows(output *page, command *cobra.Command) (rows []flagRow) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		valueName, usage := pflag.UnquoteUsage(flag)
		if usage == "" {
			output.addErrorf("flag --%s of %q has no description", flag.Name, command.CommandPath())
		}
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, flag.DefValue) {
			usage += " (default " + formatCode(flag.DefValue) + ")"
		}
		if strings.Contains(valueName, "int") || strings.HasPrefix(valueName, "float") {
			valueName = "N"
		}
		if !flag.Hidden {
			rows = append(rows, flagRow{formatCode(strings.TrimSpace("--" + flag.Name + " " + strings.ToUpper(valueName))), formatHelp(usage)})
		}
	})
	return rows
}

var (
	quotedCommandPattern = regexp.MustCompile(`\B'([a-z][a-z -]+)'\B`)
	codeWordPattern      = regexp.MustCompile(`--[a-z-]+|\$\w+|\[\[\w+]]|\S+:\*|\b\w*_\w+\$?`)
)

// formatHelp converts help text to Markdown.
func formatHelp(text string) string {
	return capitalize(quotedCommandPattern.ReplaceAllString(codeWordPattern.ReplaceAllString(text, "`$0`"), "`$1`"))
}
