package config

import (
	"bytes"
	"fmt"
	"path/filepath"
	"reflect"
	"time"

	"github.com/pelletier/go-toml/v2/unstable"
)

// Duration is a non-negative time.Duration written as text, such as "10m".
type Duration time.Duration

// Duration converts d to a time.Duration.
func (d Duration) Duration() time.Duration { return time.Duration(d) }

// String formats d as time.Duration does.
func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	value, err := time.ParseDuration(string(text))
	if err != nil || value < 0 {
		return fmt.Errorf(`invalid duration %q: expected a value such as "30s", "10m" or "24h"`, text)
	}
	*d = Duration(value)
	return nil
}

// UnmarshalTOML takes the raw value. Without it, the decoder would store a
// number that has no unit as nanoseconds.
func (d *Duration) UnmarshalTOML(raw []byte) error {
	err := d.UnmarshalText(bytes.Trim(raw, `"'`))
	if isTable := len(raw) == 0 || bytes.ContainsAny(raw, "=[{"); err != nil && !isTable {
		return unstable.NewParserError(raw, "%v", err) // Adds the position, which a table lacks.
	}
	return err
}

// Path is a file name in a configuration. Load makes a non-empty Path absolute,
// relative to the directory of the configuration file.
type Path string

// String returns the file name.
func (p Path) String() string { return string(p) }

// resolvePaths rewrites each relative Path reachable from value through
// pointers, struct fields and slices.
func resolvePaths(value reflect.Value, directory string) {
	switch value.Kind() {
	case reflect.Pointer:
		resolvePaths(value.Elem(), directory)
	case reflect.Struct:
		for index := range value.NumField() {
			resolvePaths(value.Field(index), directory)
		}
	case reflect.Slice:
		for index := range value.Len() {
			resolvePaths(value.Index(index), directory)
		}
	case reflect.String:
		if path := value.String(); value.Type() == reflect.TypeFor[Path]() && value.CanSet() && path != "" && !filepath.IsAbs(path) {
			value.SetString(filepath.Join(directory, path))
		}
	}
}
