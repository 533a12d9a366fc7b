package config

import (
	"errors"
	"fmt"
	"io/fs"
)

// InputError reports bad usage or malformed input. A command that returns one,
// wrapped or not, exits with code 2.
type InputError struct {
	File string // empty if the input is not a file
	Line int    // 1-based; 0 if unknown
	Err  error
}

// InputErrorf returns an InputError that refers to no file.
func InputErrorf(format string, arguments ...any) error {
	return &InputError{Err: fmt.Errorf(format, arguments...)}
}

// NewFileError returns an InputError for path that names the path only once.
func NewFileError(path string, err error) error {
	if pathError, ok := errors.AsType[*fs.PathError](err); ok && pathError.Path == path {
		err = pathError.Err
	}
	return &InputError{File: path, Err: err}
}

// Error formats the error as "file:line: cause".
func (e *InputError) Error() string {
	switch {
	case e.File == "":
		return e.Err.Error()
	case e.Line == 0:
		return fmt.Sprintf("%s: %v", e.File, e.Err)
	default:
		return fmt.Sprintf("%s:%d: %v", e.File, e.Line, e.Err)
	}
}

// Unwrap returns the cause.
func (e *InputError) Unwrap() error { return e.Err }
