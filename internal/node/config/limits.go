package config

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Limits on the structure of a TOML file. The decoder builds a syntax tree of about 100 bytes per
// value, and takes time quadratic in the number of keys and in the number of unknown keys.
const (
	maxValueCount = 2_000_000
	maxDotCount   = 3 * maxValueCount
	// A key that recurs in the tables of an array counts once towards maxKeyCount.
	maxKeyCount = 20_000
	maxKeyDepth = 16
)

// checkStructure refuses a document past the limits, with a key that target lacks, or with a value
// that checkValue refuses, in linear time. It leaves syntax errors to the decoder.
func checkStructure(path string, text []byte, target reflect.Type) error {
	// The parser cannot stop within an array or a dotted key, so their separators are counted.
	countByte := func(separator byte) int { return bytes.Count(text, []byte{separator}) }
	if countByte(',')+countByte('[')+countByte('=') > maxValueCount || countByte('.') > maxDotCount {
		return NewFileError(path, fmt.Errorf("the file exceeds the limit of %d values", maxValueCount))
	}
	checker := keyChecker{path: path, keys: map[childKey]seenKey{}, fields: map[reflect.Type]map[string]reflect.StructField{}}
	checker.parser.Reset(text)
	root := tableScope{field: reflect.StructField{Type: target}}
	for table := root; checker.parser.NextExpression(); {
		var err error
		if expression := checker.parser.Expression(); expression.Kind == unstable.KeyValue {
			err = checker.checkNode(table, expression)
		} else {
			table, err = checker.enterKey(root, expression)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type keyChecker struct {
	path   string
	parser unstable.Parser
	keys   map[childKey]seenKey
	// fields maps each struct type to its fields by lower-case key.
	fields map[reflect.Type]map[string]reflect.StructField
}

// tableScope is a position in the document and the field that it decodes into.
type tableScope struct {
	keys  []string
	field reflect.StructField
	id    int
	// position is that of the last key.
	position unstable.Range
}

// childKey has a lower-case name, because the decoder ignores case.
type childKey struct {
	parentID int
	name     string
}

type seenKey struct {
	// id numbers the distinct keys from 1.
	id       int
	spelling string
}

func (c *keyChecker) newError(scope tableScope, err error) error {
	return &InputError{File: c.path, Line: c.parser.Shape(scope.position).Start.Line, Err: err}
}

func (c *keyChecker) checkNode(scope tableScope, node *unstable.Node) (err error) {
	if node.Kind == unstable.KeyValue {
		scope, err = c.enterKey(scope, node)
		if err != nil {
			return err
		}
		node = node.Value()
	}
	if node.Kind == unstable.String {
		scope.position = node.Raw
	}
	if err := checkValue(scope.field, node); err != nil {
		return c.newError(scope, fmt.Errorf("%.200s %w", strings.Join(scope.keys, "."), err))
	}
	for children := node.Children(); err == nil && children.Next(); {
		err = c.checkNode(scope, children.Node())
	}
	return err
}

// enterKey returns the scope below the possibly dotted key of node.
func (c *keyChecker) enterKey(scope tableScope, node *unstable.Node) (tableScope, error) {
	for parts := node.Key(); parts.Next(); {
		key := string(parts.Node().Data)
		child := childKey{scope.id, strings.ToLower(key)}
		seen := cmp.Or(c.keys[child], seenKey{len(c.keys) + 1, key})
		c.keys[child] = seen
		scope = tableScope{append(scope.keys, key), c.findField(scope.field.Type, child.name), seen.id, parts.Node().Raw}
		switch {
		case scope.field.Type == nil:
			return scope, c.newError(scope, fmt.Errorf("unknown key %.200q", strings.Join(scope.keys, ".")))
		case seen.spelling != key:
			return scope, c.newError(scope, fmt.Errorf("key %.200q is also spelled %.200q: use one spelling", key, seen.spelling))
		case len(scope.keys) > maxKeyDepth:
			return scope, c.newError(scope, fmt.Errorf("keys are nested deeper than the limit of %d", maxKeyDepth))
		case len(c.keys) > maxKeyCount:
			return scope, c.newError(scope, fmt.Errorf("the file exceeds the limit of %d distinct keys", maxKeyCount))
		}
	}
	return scope, nil
}

// findField returns the field into which the lower-case key of a table decodes. Its Type is nil if
// table is a struct without that key. The decoder reports a type that is no table.
func (c *keyChecker) findField(table reflect.Type, key string) reflect.StructField {
	for table.Kind() == reflect.Pointer || table.Kind() == reflect.Slice {
		table = table.Elem()
	}
	if table.Kind() == reflect.Map {
		return reflect.StructField{Type: table.Elem()}
	}
	if table.Kind() != reflect.Struct {
		return reflect.StructField{Type: table}
	}
	if c.fields[table] == nil {
		c.fields[table] = map[string]reflect.StructField{}
		addFields(c.fields[table], table)
	}
	return c.fields[table][key]
}

// addFields adds the keys of structType and of its embedded structs. An outer field wins.
func addFields(fields map[string]reflect.StructField, structType reflect.Type) {
	for field := range structType.Fields() {
		if field.Type.Kind() == reflect.Pointer {
			field.Type = field.Type.Elem()
		}
		if field.Anonymous && field.Type.Kind() == reflect.Struct && getTagName(field) == "" {
			addFields(fields, field.Type)
		}
	}
	for field := range structType.Fields() {
		if field.IsExported() {
			fields[strings.ToLower(cmp.Or(getTagName(field), field.Name))] = field
		}
	}
}

func getTagName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
	return name
}
