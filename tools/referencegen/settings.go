package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/daemon"
)

// settingCommentPattern matches "FIELD [is] MEANING [Default: TEXT.]". TEXT is for a default that the loaded value does not show.
var settingCommentPattern = regexp.MustCompile(`^(\w+) (?:is )?(.+?)(?: Default: (.+)\.)?$`)

// setting is one key of a table.
type setting struct {
	key, meaning, defaultText string
	// reloadTag is "restart", "session" or, for a setting that a reload applies, empty.
	reloadTag string
	// written is the value in a role's minimal file, and loaded the value after defaults have been applied.
	written, loaded reflect.Value
}

// settingsWriter writes the tables of the configuration files.
type settingsWriter struct {
	output *page
	// comments is indexed by "DIRECTORY.TYPE.FIELD".
	comments map[string]string
}

func addSettings(output *page, files []sourceFile) {
	writer := settingsWriter{output, collectFieldComments(files)}
	for _, role := range roles {
		output.addParagraph("## " + role.heading)
		output.addParagraph(role.introduction)
		written, loaded, err := role.loadMinimalFile()
		if err != nil {
			output.addErrorf("minimal file of %q: %w", role.heading, err)
			continue
		}
		writer.addTable(nil, writer.listSettings(written, loaded, role.reloadTag))
	}
	var keys []string
	for field := range reflect.TypeFor[ca.HostedSettings]().Fields() {
		keys = append(keys, formatCode(getKey(field)))
	}
	output.addParagraph("## Hosted member")
	output.addParagraph(fmt.Sprintf("The optional `asNUMBER/%s` in `hosted_directory` takes these settings of a CA: %s.",
		ca.HostedSettingsFileName, strings.Join(keys, ", ")))
}

func collectFieldComments(files []sourceFile) map[string]string {
	comments := map[string]string{}
	for _, file := range files {
		for node := range ast.Preorder(file.syntax) {
			declaration, ok := node.(*ast.TypeSpec)
			if !ok {
				continue
			}
			if structure, ok := declaration.Type.(*ast.StructType); ok {
				for _, field := range structure.Fields.List {
					for _, name := range field.Names {
						comments[file.directory+"."+declaration.Name.Name+"."+name.Name] = getFirstParagraph(field.Doc)
					}
				}
			}
		}
	}
	return comments
}

func getKey(field reflect.StructField) string {
	key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
	return key
}

// listSettings returns the settings of two structs of one type. It omits an embedded daemon.Common, which has its own section.
func (w settingsWriter) listSettings(written, loaded reflect.Value, inheritedReloadTag string) (settings []setting) {
	structType := written.Type()
	_, directory, _ := strings.Cut(structType.PkgPath(), "/internal/")
	for field := range structType.Fields() {
		entry := setting{
			key: getKey(field), reloadTag: cmp.Or(field.Tag.Get("reload"), inheritedReloadTag),
			written: written.FieldByIndex(field.Index), loaded: loaded.FieldByIndex(field.Index),
		}
		fieldPath := directory + "." + structType.Name() + "." + field.Name
		switch match := settingCommentPattern.FindStringSubmatch(w.comments[fieldPath]); {
		case !field.IsExported() || entry.key == "-" || field.Type == reflect.TypeFor[daemon.Common]():
		case field.Anonymous:
			settings = append(settings, w.listSettings(entry.written, entry.loaded, entry.reloadTag)...)
		case match == nil || match[1] != field.Name:
			w.output.addErrorf("%s has no description: expected a comment that starts with its name", fieldPath)
		default:
			entry.meaning, entry.defaultText = capitalize(match[2]), match[3]
			settings = append(settings, entry)
		}
	}
	return settings
}

// addTable describes the TOML table at path, and then the tables in it.
func (w settingsWriter) addTable(path []string, settings []setting) {
	if slices.ContainsFunc(settings, func(entry setting) bool { return !isTable(entry.written.Type()) }) {
		w.output.startTable("Setting", "Type", "Default", "Applied by", "Meaning")
	}
	for _, entry := range settings {
		if !isTable(entry.written.Type()) {
			appliedBy := map[string]string{"": "reload", "restart": "restart", "session": "new session"}[entry.reloadTag]
			w.output.addRow(formatCode(entry.key), formatType(entry.written.Type()), formatDefault(entry), appliedBy, entry.meaning)
		}
	}
	for index, entry := range settings {
		if !isTable(entry.written.Type()) {
			continue
		}
		childPath := append(slices.Clip(path), entry.key)
		header := "[" + strings.Join(childPath, ".") + "]"
		if entry.written.Kind() == reflect.Slice {
			header = "[" + header + "]"
		}
		w.output.addParagraph("### " + formatCode(header))
		w.output.addParagraph(entry.meaning)
		if !slices.ContainsFunc(settings[index+1:], func(later setting) bool { return later.written.Type() == entry.written.Type() }) {
			w.addTable(childPath, w.listSettings(getFirstTable(entry.written), getFirstTable(entry.loaded), entry.reloadTag))
		}
	}
}

func getFirstTable(value reflect.Value) reflect.Value {
	switch {
	case value.Kind() != reflect.Slice:
		return value
	case value.Len() == 0:
		return reflect.Zero(value.Type().Elem())
	}
	return value.Index(0)
}
