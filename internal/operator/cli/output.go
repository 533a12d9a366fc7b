package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/base/escape"
	"pathseal.example/pathseal/internal/operator/progress"
)

// isJSON reports whether --json was given.
func isJSON(command *cobra.Command) bool {
	enabled, _ := command.Flags().GetBool("json")
	return enabled
}

// newProgress returns a progress reporter on the command's standard error.
func newProgress(command *cobra.Command) *progress.Reporter {
	return progress.New(command.ErrOrStderr())
}

// printResult writes result to standard output: as JSON with --json, and
// through formatText otherwise.
func printResult(command *cobra.Command, result any, formatText func(*textOutput)) error {
	if isJSON(command) {
		encoder := json.NewEncoder(escape.JSONWriter{Output: command.OutOrStdout()})
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	output := &textOutput{}
	output.table = tabwriter.NewWriter(&output.buffer, 0, 0, 2, ' ', 0)
	formatText(output)
	output.endTable()
	_, err := output.buffer.WriteTo(command.OutOrStdout())
	return err
}

// textOutput collects lines and tables in memory, so its methods cannot fail.
type textOutput struct {
	buffer bytes.Buffer
	table  *tabwriter.Writer
}

// addLine ends the current table and adds one line. Only format and multiline arguments can add
// further lines.
func (o *textOutput) addLine(format string, arguments ...any) {
	o.endTable()
	escaped := make([]any, len(arguments))
	for index, argument := range arguments {
		escaped[index] = singleLine{argument}
		if _, isMultiline := argument.(multiline); isMultiline {
			escaped[index] = argument
		}
	}
	o.buffer.WriteString(escapeControls(fmt.Sprintf(format, escaped...), "\n") + "\n")
}

// multiline is an argument of addLine whose newlines are kept.
type multiline string

// singleLine formats its value with newlines escaped.
type singleLine struct{ value any }

func (s singleLine) Format(state fmt.State, verb rune) {
	_, _ = fmt.Fprint(state, escapeControls(fmt.Sprintf(fmt.FormatString(state, verb), s.value), ""))
}

// addRow adds a table row. Consecutive rows are aligned.
func (o *textOutput) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeControls(fmt.Sprint(cell), "")
	}
	_, _ = fmt.Fprintln(o.table, strings.Join(texts, "\t"))
}

func (o *textOutput) endTable() { _ = o.table.Flush() }

// escapeControls keeps text from another network from driving the terminal.
func escapeControls(text, allowed string) string { return escape.FormatText(text, allowed) }

// printWrittenFiles reports the files that a command wrote.
func printWrittenFiles(command *cobra.Command, paths ...string) error {
	return printResult(command, map[string][]string{"files": paths}, func(output *textOutput) {
		for _, path := range paths {
			output.addLine("Wrote %s", path)
		}
	})
}

// printMessage reports the success of a command that has no other result.
func printMessage(command *cobra.Command, format string, arguments ...any) error {
	message := fmt.Sprintf(format, arguments...)
	return printResult(command, map[string]string{"message": message}, func(output *textOutput) { output.addLine("%s", multiline(message)) })
}
