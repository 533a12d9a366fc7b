package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"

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
		encoder := json.NewEncoder(command.OutOrStdout())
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

// addLine ends the current table and adds one line.
func (o *textOutput) addLine(format string, arguments ...any) {
	o.endTable()
	o.buffer.WriteString(escapeControls(fmt.Sprintf(format, arguments...), "\n") + "\n")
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

// escapeControls escapes the control characters that are not in allowed, so
// that text from another network cannot drive the terminal.
func escapeControls(text, allowed string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) && !strings.ContainsRune(allowed, character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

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
	return printResult(command, map[string]string{"message": fmt.Sprintf(format, arguments...)},
		func(output *textOutput) { output.addLine(format, arguments...) })
}
