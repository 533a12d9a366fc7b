package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf8"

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
		return printJSON(command, result)
	}
	output := &textOutput{}
	formatText(output)
	output.endTable()
	_, err := output.buffer.WriteTo(command.OutOrStdout())
	return err
}

func printJSON(command *cobra.Command, result any) error {
	const maxIndentedBytes = 4 << 20 // Only a program reads more, and indenting would double the time.
	text, err := json.Marshal(result)
	if err != nil {
		return err
	}
	if len(text) <= maxIndentedBytes {
		var indented bytes.Buffer
		_ = json.Indent(&indented, text, "", "  ") // text is valid.
		text = indented.Bytes()
	}
	_, err = escape.JSONWriter{Output: command.OutOrStdout()}.Write(append(text, '\n'))
	return err
}

// textOutput collects lines and tables in memory, so its methods cannot fail.
type textOutput struct {
	buffer bytes.Buffer
	// rows is the current table.
	rows [][]string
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
		texts[index] = fmt.Sprint(cell)
	}
	o.addTextRow(texts)
}

// addTextRow is addRow for formatted cells, which it takes over.
func (o *textOutput) addTextRow(cells []string) {
	for index, cell := range cells {
		cells[index] = escapeControls(cell, "")
	}
	o.rows = append(o.rows, cells)
}

// endTable writes the current table. text/tabwriter would take half a second for a key report of ten years.
func (o *textOutput) endTable() {
	const columnGap = 2
	var widths []int
	for _, row := range o.rows {
		for index := range len(row) - 1 {
			if index == len(widths) {
				widths = append(widths, 0)
			}
			widths[index] = max(widths[index], utf8.RuneCountInString(row[index])+columnGap)
		}
	}
	for _, row := range o.rows {
		for index, cell := range row {
			o.buffer.WriteString(cell)
			if index < len(row)-1 {
				o.buffer.WriteString(strings.Repeat(" ", widths[index]-utf8.RuneCountInString(cell)))
			}
		}
		o.buffer.WriteByte('\n')
	}
	o.rows = nil
}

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
	return printResult(command, map[string]string{"message": message},
		func(output *textOutput) { output.addLine("%s", multiline(message)) })
}
