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

// checkStructure refuses a document past the limits, or with a key that target lacks, in linear
// time. It leaves syntax errors to the decoder.
func checkStructure(path string, text []byte, target reflect.Type) error {
	// The parser cannot stop within an array or a dotted key, so their separators are counted.
	countByte := func(separator byte) int { return bytes.Count(text, []byte{separator}) }
	if countByte(',')+countByte('[')+countByte('=') > maxValueCount || countByte('.') > maxDotCount {
		return NewFileError(path, fmt.Errorf("the file exceeds the limit of %d values", maxValueCount))
	}
	checker := keyChecker{path: path, keyIDs: map[childKey]int{}, fields: map[reflect.Type]map[string]reflect.Type{}}
	checker.parser.Reset(text)
	root := tableScope{target: target}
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
	// keyIDs numbers the distinct keys from 1.
	keyIDs map[childKey]int
	// fields maps each struct type to the types of its fields by lower-case key.
	fields map[reflect.Type]map[string]reflect.Type
}

// tableScope is a position in the document and the type that it decodes into.
type tableScope struct {
	keys   []string
	target reflect.Type
	id     int
}

type childKey struct {
	parentID int
	name     string
}

func (c *keyChecker) checkNode(scope tableScope, node *unstable.Node) (err error) {
	if node.Kind == unstable.KeyValue {
		scope, err = c.enterKey(scope, node)
		node = node.Value()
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
		scope.keys, scope.target = append(scope.keys, key), c.findKeyType(scope.target, key)
		child := childKey{scope.id, key}
		scope.id = cmp.Or(c.keyIDs[child], len(c.keyIDs)+1)
		c.keyIDs[child] = scope.id
		var err error
		switch {
		case scope.target == nil:
			err = fmt.Errorf("unknown key %.200q", strings.Join(scope.keys, "."))
		case len(scope.keys) > maxKeyDepth:
			err = fmt.Errorf("keys are nested deeper than the limit of %d", maxKeyDepth)
		case len(c.keyIDs) > maxKeyCount:
			err = fmt.Errorf("the file exceeds the limit of %d distinct keys", maxKeyCount)
		default:
			continue
		}
		return scope, &InputError{File: c.path, Line: c.parser.Shape(parts.Node().Raw).Start.Line, Err: err}
	}
	return scope, nil
}

// findKeyType returns the type into which key of a table decodes, or nil if table is a struct
// without that key. The decoder reports a type that is no table.
func (c *keyChecker) findKeyType(table reflect.Type, key string) reflect.Type {
	for table.Kind() == reflect.Pointer || table.Kind() == reflect.Slice {
		table = table.Elem()
	}
	if table.Kind() == reflect.Map {
		return table.Elem()
	}
	if table.Kind() != reflect.Struct {
		return table
	}
	if c.fields[table] == nil {
		c.fields[table] = map[string]reflect.Type{}
		addFieldTypes(c.fields[table], table)
	}
	return c.fields[table][strings.ToLower(key)]
}

// addFieldTypes adds the keys of structType and of its embedded structs. An outer field wins.
func addFieldTypes(types map[string]reflect.Type, structType reflect.Type) {
	for field := range structType.Fields() {
		if field.Type.Kind() == reflect.Pointer {
			field.Type = field.Type.Elem()
		}
		if field.Anonymous && field.Type.Kind() == reflect.Struct && getTagName(field) == "" {
			addFieldTypes(types, field.Type)
		}
	}
	for field := range structType.Fields() {
		if field.IsExported() {
			types[strings.ToLower(cmp.Or(getTagName(field), field.Name))] = field.Type
		}
	}
}

func getTagName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
	return name
}
