package cli

import (
	"io"
	"slices"

	"pathseal.example/pathseal/internal/base/escape"
)

const (
	// alignedRowCount is the number of consecutive rows whose columns a streamingTable aligns.
	alignedRowCount = 1024
	// A cell longer than maxColumnWidth shifts the rest of its own row only.
	maxColumnWidth = 60
	columnGap      = 2
)

// streamingTable prints a table of any length in bounded memory. It measures cells in bytes, so only
// its last column may have characters outside ASCII.
type streamingTable struct {
	output io.Writer
	// text holds the cells of the unwritten rows, cellEnds their end offsets, and widths the longest of each column.
	text     []byte
	cellEnds []int
	widths   []int
	// line is the buffer of one row.
	line []byte
}

func newStreamingTable(output io.Writer, header []string) *streamingTable {
	table := &streamingTable{output: output, widths: make([]int, len(header))}
	for _, title := range header {
		table.addCell([]byte(title))
	}
	return table
}

// addCell copies the next cell of the current row.
func (t *streamingTable) addCell(cell []byte) {
	start := len(t.text)
	switch {
	case len(cell) == 0:
		t.text = append(t.text, emptyCell...)
	case !escape.IsPrintableASCII(cell):
		t.text = append(t.text, escapeControls(string(cell), "")...)
	default:
		t.text = append(t.text, cell...)
	}
	column := len(t.cellEnds) % len(t.widths)
	if width := len(t.text) - start; width <= maxColumnWidth {
		t.widths[column] = max(t.widths[column], width)
	}
	t.cellEnds = append(t.cellEnds, len(t.text))
}

func (t *streamingTable) endRow() error {
	if len(t.cellEnds) < alignedRowCount*len(t.widths) {
		return nil
	}
	return t.flushRows()
}

func (t *streamingTable) flushRows() error {
	start := 0
	spaces := slices.Repeat([]byte{' '}, slices.Max(t.widths)+columnGap)
	for row := range slices.Chunk(t.cellEnds, len(t.widths)) {
		line := t.line[:0]
		for column, end := range row {
			line = append(line, t.text[start:end]...)
			if column < len(row)-1 {
				line = append(line, spaces[:max(t.widths[column]-(end-start), 0)+columnGap]...)
			}
			start = end
		}
		t.line = append(line, '\n')
		if _, err := t.output.Write(t.line); err != nil {
			return err
		}
	}
	t.text = t.text[:0]
	t.cellEnds = t.cellEnds[:0]
	clear(t.widths)
	return nil
}
