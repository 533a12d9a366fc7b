package main

import (
	"fmt"
	"net/netip"
	"reflect"
	"strconv"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/config"
)

var typeNames = map[reflect.Type]string{
	reflect.TypeFor[config.Duration](): "duration", reflect.TypeFor[config.Path](): "path", reflect.TypeFor[time.Time](): "date-time",
	reflect.TypeFor[netip.Addr](): "address", reflect.TypeFor[netip.Prefix](): "prefix", reflect.TypeFor[model.SignatureFormat](): "string",
}

// lateDefaults holds, by key, the defaults that are applied where the setting is used.
var lateDefaults = map[string]int{"max_set_size": packed.MaxSetSize, "key_table_mib": p256.DefaultTableBudget >> 20}

func isTable(valueType reflect.Type) bool {
	if valueType.Kind() == reflect.Slice {
		valueType = valueType.Elem()
	}
	return valueType.Kind() == reflect.Struct && typeNames[valueType] == ""
}

func formatType(valueType reflect.Type) string {
	switch kind := valueType.Kind(); {
	case typeNames[valueType] != "":
		return typeNames[valueType]
	case kind == reflect.Pointer:
		return formatType(valueType.Elem())
	case kind == reflect.Slice:
		return formatType(valueType.Elem()) + " list"
	default:
		return kind.String()
	}
}

// formatDefault takes a setting that the minimal file has as required, unless it is a switch for the defaults of others.
func formatDefault(entry setting) string {
	switch {
	case entry.defaultText != "":
		return entry.defaultText
	case lateDefaults[entry.key] != 0:
		return formatCode(strconv.Itoa(lateDefaults[entry.key]))
	case entry.written.Kind() == reflect.Bool:
		return formatCode(strconv.FormatBool(entry.loaded.Bool() && !entry.written.Bool()))
	case !entry.written.IsZero():
		return "required"
	case entry.loaded.IsZero():
		return "none"
	}
	switch value := reflect.Indirect(entry.loaded).Interface().(type) {
	case config.Duration:
		return formatCode(strconv.Quote(strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(value.String())))
	case string:
		return formatCode(strconv.Quote(value))
	default:
		return formatCode(fmt.Sprint(value))
	}
}
