package main

import (
	"fmt"
	"strings"
)

// page is a Markdown text and the errors that were found while writing it.
type page struct {
	text   strings.Builder
	errors []error
}

func (p *page) addErrorf(format string, arguments ...any) {
	p.errors = append(p.errors, fmt.Errorf(format, arguments...))
}

func (p *page) addParagraph(text string) { p.text.WriteString("\n" + text + "\n") }

func (p *page) startTable(columns ...string) {
	p.text.WriteString("\n")
	p.addRow(columns...)
	p.text.WriteString(strings.Repeat("|---", len(columns)) + "|\n")
}

func (p *page) addRow(cells ...string) {
	for _, cell := range cells {
		p.text.WriteString("| " + strings.ReplaceAll(joinLines(cell), "|", `\|`) + " ")
	}
	p.text.WriteString("|\n")
}

func joinLines(text string) string { return strings.Join(strings.Fields(text), " ") }

func formatCode(text string) string { return "`" + text + "`" }

func capitalize(text string) string {
	if text == "" {
		return ""
	}
	return strings.ToUpper(text[:1]) + text[1:]
}
