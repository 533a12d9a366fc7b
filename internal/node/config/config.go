// Package config owns the reading of user-written files: strict TOML
// configurations, text decoding, and errors that name file, line and cause.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// MaxFileBytes is the size limit of a configuration file. It leaves space for a
// router that lists a full table in "originate".
const MaxFileBytes = 64 << 20

// Load decodes the TOML file at path into target, a pointer to a struct. Fields
// that the file omits keep their values, so callers may preset defaults. Load
// refuses unknown keys and the values that checkValue names, resolves every Path, and then
// calls target's Validate() error method if it has one; see AtKey. Every error is an InputError.
func Load(path string, target any) error { return loadFile(path, target, true) }

// LoadSubset is Load for a target that declares only some keys of the file. It ignores the others.
func LoadSubset(path string, target any) error { return loadFile(path, target, false) }

func loadFile(path string, target any, isStrict bool) error {
	text, err := decodeFile(path, target, isStrict)
	if validator, ok := target.(interface{ Validate() error }); ok && err == nil {
		if err := validator.Validate(); err != nil {
			return &InputError{File: path, Line: findLine(text, getErrorPath(err)), Err: err}
		}
	}
	return err
}

func decodeFile(path string, target any, isStrict bool) (text []byte, err error) {
	text, err = ReadText(path, MaxFileBytes)
	if err != nil {
		return nil, err
	}
	decoder, schema := toml.NewDecoder(bytes.NewReader(text)).EnableUnmarshalerInterface(), reflect.TypeFor[any]()
	if isStrict {
		decoder, schema = decoder.DisallowUnknownFields(), reflect.TypeOf(target)
	}
	if err := checkStructure(path, text, schema); err != nil {
		return nil, err
	}
	if err := decoder.Decode(target); err != nil {
		return nil, convertDecodeError(path, err)
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, NewFileError(path, err)
	}
	resolvePaths(reflect.ValueOf(target), directory)
	return text, nil
}

func convertDecodeError(path string, err error) error {
	if strictError, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := strictError.Errors[0]
		line, _ := first.Position()
		return &InputError{File: path, Line: line, Err: fmt.Errorf("unknown key %q", strings.Join(first.Key(), "."))}
	}
	line := 0
	cause := strings.TrimPrefix(err.Error(), "toml: ")
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ = decodeError.Position()
		if key := decodeError.Key(); len(key) > 0 {
			cause += fmt.Sprintf(" (key %q)", strings.Join(key, "."))
		}
	}
	return &InputError{File: path, Line: line, Err: errors.New(cause)}
}

// Write encodes value as TOML into the file at path. It does not fsync:
// generated configurations can be generated again.
func Write(path string, value any) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return os.WriteFile(path, text, 0o640)
}
