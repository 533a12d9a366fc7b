package config

import (
	"reflect"
	"strings"
)

// FindRestartSetting returns the key of a setting with the tag `reload:"restart"` that differs between current and next, or "".
// The tag of an embedded struct applies to each of its settings.
func FindRestartSetting[T any](current, next *T) string {
	return findChangedKey(reflect.ValueOf(current).Elem(), reflect.ValueOf(next).Elem(), false)
}

func findChangedKey(current, next reflect.Value, includesUntagged bool) string {
	for index := range current.NumField() {
		field := current.Type().Field(index)
		if !includesUntagged && field.Tag.Get("reload") != "restart" {
			continue
		}
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if field.Anonymous {
			key = findChangedKey(current.Field(index), next.Field(index), true)
		}
		if key != "" && !reflect.DeepEqual(current.Field(index).Interface(), next.Field(index).Interface()) {
			return key
		}
	}
	return ""
}
