package config

import (
	"errors"
	"regexp"
	"slices"
	"strconv"

	"github.com/pelletier/go-toml/v2/unstable"
)

// locatedError is an error of Validate about the setting at path, relative to any enclosing locatedError.
type locatedError struct {
	error
	path []string
}

func (e *locatedError) Unwrap() error { return e.error }

// AtKey marks err, unless it is nil, as being about the setting key, so that Load reports its line.
// An error whose message starts with the key needs no mark.
func AtKey(err error, key string) error {
	if err == nil {
		return nil
	}
	return &locatedError{err, []string{key}}
}

// AtIndex marks err, unless it is nil, as being about one element of the array, or array of tables, named key.
func AtIndex(err error, key string, index int) error {
	return AtKey(AtKey(err, strconv.Itoa(index)), key)
}

var leadingKeyPattern = regexp.MustCompile(`^[a-z0-9_]*`)

// getErrorPath returns the keys and indexes that lead to the setting that err is about.
func getErrorPath(err error) (path []string) {
	for located := new(locatedError); errors.As(err, &located); err = located.error {
		path = append(path, located.path...)
	}
	return append(path, leadingKeyPattern.FindString(err.Error()))
}

// findLine returns the line of the setting at path, or of the nearest table around it, or 0.
func findLine(text []byte, path []string) int {
	finder := lineFinder{path: path}
	finder.parser.Reset(text)
	var table []string
	lastIndexes := map[string]int{}
	for finder.parser.NextExpression() {
		expression := finder.parser.Expression()
		if expression.Kind == unstable.KeyValue {
			finder.visitValue(table, expression)
		} else {
			table = finder.enterTable(expression, lastIndexes)
		}
	}
	if finder.matchedLength == 0 {
		return 0
	}
	return finder.parser.Shape(finder.matchedRange).Start.Line
}

// lineFinder finds the element of a document whose path is the longest prefix of path.
type lineFinder struct {
	parser        unstable.Parser
	path          []string
	matchedLength int
	matchedRange  unstable.Range
}

// matchPath reports whether path leads to the setting, and records the longest that does.
func (f *lineFinder) matchPath(path []string, position unstable.Range) bool {
	if len(path) > len(f.path) || !slices.Equal(path, f.path[:len(path)]) {
		return false
	}
	if len(path) > f.matchedLength && position.Length > 0 {
		f.matchedLength = len(path)
		f.matchedRange = position
	}
	return true
}

// enterTable returns the path of a table header. lastIndexes holds the current index of each array of tables.
func (f *lineFinder) enterTable(header *unstable.Node, lastIndexes map[string]int) (path []string) {
	var arrayName string
	var position unstable.Range
	for parts := header.Key(); parts.Next(); {
		position = parts.Node().Raw
		path = append(path, string(parts.Node().Data))
		arrayName += "." + string(parts.Node().Data)
		index, isArray := lastIndexes[arrayName]
		if parts.IsLast() && header.Kind == unstable.ArrayTable {
			if isArray {
				index++
			}
			isArray = true
			lastIndexes[arrayName] = index
		}
		if isArray {
			path = append(path, strconv.Itoa(index))
			arrayName += "." + strconv.Itoa(index)
		}
	}
	f.matchPath(path, position)
	return path
}

// visitValue visits a key-value pair in the table at path, or the array element at path.
func (f *lineFinder) visitValue(path []string, node *unstable.Node) {
	position := node.Raw
	if node.Kind == unstable.KeyValue {
		for parts := node.Key(); parts.Next(); {
			path = append(path, string(parts.Node().Data))
			position = parts.Node().Raw
		}
		node = node.Value()
	}
	if !f.matchPath(path, position) {
		return
	}
	for index, children := 0, node.Children(); children.Next(); index++ {
		if node.Kind == unstable.Array {
			f.visitValue(append(path, strconv.Itoa(index)), children.Node())
		} else {
			f.visitValue(path, children.Node())
		}
	}
}
