package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// maxIncludedFileCount limits the files that one configuration includes. Together with it they have at most MaxFileBytes.
const maxIncludedFileCount = 20_000

// Files is a decoded configuration file and the files that it includes.
type Files struct {
	// files has the including file first.
	files     []decodedFile
	byteCount int
	target    reflect.Value
}

type decodedFile struct {
	path string
	text []byte
	// firstIndexes holds, by key, the index that the file's first table has in the merged array.
	firstIndexes map[string]int
}

// Decode is Load without the call of Validate.
func Decode(path string, target any) (*Files, error) {
	text, err := decodeFile(path, target, true)
	return &Files{files: []decodedFile{{path: path, text: text}}, byteCount: len(text), target: reflect.ValueOf(target).Elem()}, err
}

// Include appends the tables of the files that the setting "include" names to the target's arrays that have the tag
// `config:"included"`. The last element of a pattern may have wildcards.
func (f *Files) Include(patterns []Path) error {
	isRead := map[string]bool{}
	for index, pattern := range patterns {
		paths, err := expandPattern(pattern.String(), f.files[0].path)
		if err == nil && len(f.files)-1+len(paths) > maxIncludedFileCount {
			err = fmt.Errorf("the files exceed the limit of %d", maxIncludedFileCount)
		}
		if err != nil {
			return f.LocateError(AtIndex(fmt.Errorf("include %.200q: %w", pattern, err), "include", index))
		}
		for _, path := range paths {
			if !isRead[path] {
				isRead[path] = true
				if err := f.includeFile(path); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// expandPattern returns the matching files in the order of their names. A wildcard matches neither a leading dot nor includingPath.
func expandPattern(pattern, includingPath string) (paths []string, err error) {
	directory, name := filepath.Split(pattern)
	if !strings.ContainsAny(name, "*?[") {
		return []string{pattern}, nil
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("only the file name may have wildcards, and its directory must be readable: %w", err)
	}
	including, _ := os.Stat(includingPath)
	for _, entry := range entries {
		isMatch, err := filepath.Match(name, entry.Name())
		if err != nil {
			return nil, err
		}
		if !isMatch || entry.Name()[0] == '.' && name[0] != '.' {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		if info, err := os.Stat(path); err != nil || !os.SameFile(info, including) {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		return nil, errors.New("no file matches; a directory that is meant to add nothing needs a matching file with a # comment")
	}
	return paths, nil
}

func (f *Files) includeFile(path string) error {
	decoded := reflect.New(f.target.Type())
	text, err := decodeFile(path, decoded.Interface(), true)
	if err != nil {
		return err
	}
	f.byteCount += len(text)
	if f.byteCount > MaxFileBytes {
		return NewFileError(path, fmt.Errorf("the configuration and its included files exceed the limit of %d bytes", MaxFileBytes))
	}
	if strings.TrimSpace(string(text)) == "" {
		return NewFileError(path, ErrBlankList)
	}
	file := decodedFile{path, text, map[string]int{}}
	for field := range f.target.Type().Fields() {
		if field.Tag.Get("config") == "included" {
			merged := f.target.FieldByIndex(field.Index)
			file.firstIndexes[getTagName(field)] = merged.Len()
			merged.Set(reflect.AppendSlice(merged, decoded.Elem().FieldByIndex(field.Index)))
		}
	}
	f.files = append(f.files, file)
	return file.checkIncludedKeys()
}

// checkIncludedKeys refuses a top-level key that is not in firstIndexes.
func (d *decodedFile) checkIncludedKeys() error {
	for _, key := range slices.Sorted(maps.Keys(d.decodeValues())) {
		if _, isIncluded := d.firstIndexes[strings.ToLower(key)]; !isIncluded {
			err := fmt.Errorf("key %.200q is not allowed in an included file: expected only [[%s]] tables", key,
				strings.Join(slices.Sorted(maps.Keys(d.firstIndexes)), "]], [["))
			return &InputError{File: d.path, Line: findLine(d.text, []string{key}), Err: err}
		}
	}
	return nil
}

func (d *decodedFile) decodeValues() (values map[string]any) {
	_ = toml.Unmarshal(d.text, &values) // The text has been decoded before.
	return values
}

// KeySet holds the lower-case keys that a table sets.
type KeySet map[string]bool

// ListKeySets returns one KeySet for each table of the merged array named name.
func (f *Files) ListKeySets(name string) (keySets []KeySet) {
	for index := range f.files {
		for key, value := range f.files[index].decodeValues() {
			if !strings.EqualFold(key, name) {
				continue
			}
			tables, isArray := value.([]any)
			if !isArray { // The decoder takes [name] for an array of one table.
				tables = []any{value}
			}
			for _, table := range tables {
				keySet := KeySet{}
				values, _ := table.(map[string]any)
				for key := range values {
					keySet[strings.ToLower(key)] = true
				}
				keySets = append(keySets, keySet)
			}
		}
	}
	return keySets
}

// Inherit copies each setting that is not in ownKeys from defaults to target. The two then share its slice or pointer.
func Inherit[T any](target, defaults *T, ownKeys KeySet) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		if key := getTagName(field); key != "" && !ownKeys[key] {
			reflect.ValueOf(target).Elem().FieldByIndex(field.Index).Set(reflect.ValueOf(defaults).Elem().FieldByIndex(field.Index))
		}
	}
}

// LocateError returns an error about the merged configuration, unless it is nil, as an InputError with its file and line; see AtKey.
func (f *Files) LocateError(err error) error {
	if err == nil {
		return nil
	}
	file, path := &f.files[0], getErrorPath(err)
	if len(path) > 1 {
		mergedIndex, parseErr := strconv.Atoi(path[1])
		for position := range f.files {
			if firstIndex, isIncluded := f.files[position].firstIndexes[path[0]]; isIncluded && parseErr == nil && firstIndex <= mergedIndex {
				file, path[1] = &f.files[position], strconv.Itoa(mergedIndex-firstIndex)
			}
		}
	}
	return &InputError{File: file.path, Line: findLine(file.text, path), Err: err}
}
