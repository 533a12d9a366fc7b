package config

import (
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2/unstable"
)

var (
	errEmptyValue = errors.New("is empty: give a value, or omit the setting")
	errZeroValue  = errors.New("must not be zero: omit the setting for its default")
)

// checkValue refuses a value that would decode as if field were absent, which is what an unset
// variable of a template produces: an empty string, or zero in an omitempty field.
// The tag `config:"zero"` marks a field in which zero means zero, and `config:"nonempty"` one that refuses [].
func checkValue(field reflect.StructField, value *unstable.Node) error {
	if field.Type.Kind() == reflect.Interface {
		return nil
	}
	option := field.Tag.Get("config")
	text := string(value.Data)
	isZero := false
	switch value.Kind {
	case unstable.Array:
		if option == "nonempty" && value.Child() == nil {
			return errEmptyValue
		}
	case unstable.Integer:
		number, err := strconv.ParseInt(text, 0, 64)
		isZero = err == nil && number == 0
	case unstable.String:
		if strings.TrimSpace(text) == "" {
			return errEmptyValue
		}
		// The decoder assigns a type of the string kind without calling its UnmarshalText.
		if parser, hasParser := reflect.New(field.Type).Interface().(encoding.TextUnmarshaler); hasParser && field.Type.Kind() == reflect.String {
			if err := parser.UnmarshalText(value.Data); err != nil {
				return fmt.Errorf("is refused: %w", err)
			}
		}
		if field.Type == reflect.TypeFor[Duration]() {
			duration, err := time.ParseDuration(text)
			isZero = err == nil && duration == 0
		}
	}
	isOptional := strings.HasSuffix(field.Tag.Get("toml"), ",omitempty")
	if kind := field.Type.Kind(); isZero && isOptional && option != "zero" && kind != reflect.Pointer && kind != reflect.Slice {
		return errZeroValue
	}
	return nil
}
