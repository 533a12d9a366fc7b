package topology

import (
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"pathseal.example/pathseal/internal/node/config"
)

// csvDelimiters lists the field separators that spreadsheets write.
const csvDelimiters = ",;\t|"

// readLines calls handle for each line that is neither empty nor a comment,
// and adds the file and line to its error.
func readLines(path string, handle func(lineNumber int, line string) error) error {
	return config.ScanLines(path, func(lineNumber int, line string) error {
		content := strings.TrimFunc(line, func(character rune) bool {
			return unicode.IsSpace(character) || strings.ContainsRune(csvDelimiters+`"`, character)
		})
		if content == "" || content[0] == '#' {
			return nil
		}
		return handle(lineNumber, line)
	})
}

// readCSV calls handle with the values of columns in each row. The header selects the delimiter.
// It may have the columns in any order and letter case, among others.
func readCSV(path string, columns []string, handle func(lineNumber int, values []string) error) error {
	var header *csvHeader
	missingHeader := fmt.Errorf("expected the header %q", strings.Join(columns, ","))
	err := readLines(path, func(lineNumber int, line string) error {
		if header == nil {
			header = parseHeader(line, columns)
			// A title above the header has one cell. A data row there must not be skipped.
			if header == nil && strings.ContainsAny(strings.TrimRight(line, csvDelimiters+" "), csvDelimiters) {
				return fmt.Errorf("%w, found %.80q", missingHeader, line)
			}
			return nil
		}
		fields, err := splitCSVLine(line, header.delimiter)
		if err != nil {
			return err
		}
		if len(fields) <= slices.Max(header.indexes) || strings.Join(fields[min(header.fieldCount, len(fields)):], "") != "" {
			return fmt.Errorf("the row has %d fields, but the header has %d", len(fields), header.fieldCount)
		}
		values := make([]string, len(columns))
		for column, index := range header.indexes {
			values[column] = fields[index]
		}
		return handle(lineNumber, values)
	})
	if err == nil && header == nil {
		return &config.InputError{File: path, Line: 1, Err: missingHeader}
	}
	return err
}

type csvHeader struct {
	delimiter  rune
	fieldCount int
	indexes    []int // of the required columns
}

// parseHeader returns nil unless line names every column.
func parseHeader(line string, columns []string) *csvHeader {
	for _, delimiter := range csvDelimiters {
		fields, _ := splitCSVLine(strings.ToLower(line), delimiter) // A wrong delimiter gives no fields.
		header := &csvHeader{delimiter: delimiter, fieldCount: len(fields)}
		for _, column := range columns {
			header.indexes = append(header.indexes, slices.Index(fields, column))
		}
		if slices.Min(header.indexes) >= 0 {
			return header
		}
	}
	return nil
}

func splitCSVLine(line string, delimiter rune) ([]string, error) {
	reader := csv.NewReader(strings.NewReader(strings.TrimRight(line, " ")))
	reader.Comma = delimiter
	reader.TrimLeadingSpace = delimiter != '\t'
	fields, err := reader.Read()
	if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
		return nil, fmt.Errorf("column %d: %w", parseError.Column, parseError.Err)
	}
	for index := range fields {
		fields[index] = strings.TrimSpace(fields[index])
	}
	return fields, err
}
