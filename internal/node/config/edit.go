package config

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"pathseal.example/pathseal/internal/node/durable"
)

// AppendTable adds value as a [[name]] table at the end of the file at path.
// The rest of the file, comments included, is unchanged.
func AppendTable(path, name string, value any) error {
	return editFile(path, name, func(text []byte) ([]byte, error) {
		_, spelling := findTableRanges(text, name)
		table, err := toml.Marshal(map[string][]any{spelling: {value}})
		return slices.Concat(bytes.TrimRight(text, "\r\n"), []byte("\n\n"), table), err
	})
}

// RemoveTable deletes the [[name]] table with the given 0-based index, from its
// header to its last key.
func RemoveTable(path, name string, index int) error {
	return editFile(path, name, func(text []byte) ([]byte, error) {
		ranges, _ := findTableRanges(text, name)
		if index >= len(ranges) {
			return nil, fmt.Errorf("the file has %d such tables", len(ranges))
		}
		start := bytes.LastIndexByte(text[:ranges[index][0]], '\n') + 1
		_, rest, _ := bytes.Cut(text[ranges[index][1]:], []byte("\n"))
		return slices.Concat(text[:start], bytes.TrimLeft(rest, "\r\n")), nil
	})
}

// findTableRanges returns the offsets of each [[name]] table's name and of the end of its last value.
// The decoder ignores the case of name, but accepts only one spelling in a file, which is the second result.
func findTableRanges(text []byte, name string) (ranges [][2]uint32, spelling string) {
	spelling = name
	var parser unstable.Parser
	parser.Reset(text)
	for inTable := false; parser.NextExpression(); {
		expression := parser.Expression()
		if expression.Kind == unstable.KeyValue {
			if inTable {
				ranges[len(ranges)-1][1] = expression.Raw.Offset + expression.Raw.Length
			}
			continue
		}
		keys := expression.Key()
		keys.Next()
		inTable = expression.Kind == unstable.ArrayTable && strings.EqualFold(string(keys.Node().Data), name)
		if inTable {
			spelling = string(keys.Node().Data)
			ranges = append(ranges, [2]uint32{keys.Node().Raw.Offset, keys.Node().Raw.Offset})
		}
	}
	return ranges, spelling
}

// editFile atomically replaces a file if the edited text is valid TOML. It
// follows a symbolic link and keeps the mode and the owner.
func editFile(path, tableName string, edit func([]byte) ([]byte, error)) error {
	text, err := ReadText(path, MaxFileBytes)
	if err != nil {
		return err
	}
	if err := checkStructure(path, text, reflect.TypeFor[any]()); err != nil {
		return err
	}
	text, err = edit(text)
	if err == nil {
		err = toml.Unmarshal(text, new(map[string]any))
	}
	if err != nil {
		return NewFileError(path, fmt.Errorf("only a list written as [[%s]] tables can be edited: %w", tableName, err))
	}
	path, err = filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, info.Mode())
}
