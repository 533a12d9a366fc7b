package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"pathseal.example/pathseal/internal/node/config"
)

const maxErrorBytes = 64 << 10

// Error is a failure with an HTTP status. Handlers return it and Client
// reconstructs it.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"error"`
	// IsOverloaded means that the leader is still working on an earlier request of the caller, so every replica would refuse this one.
	IsOverloaded bool `json:"overloaded,omitempty"`
}

// Errorf returns an *Error with the given status.
func Errorf(status int, format string, arguments ...any) error {
	return &Error{Status: status, Message: fmt.Errorf(format, arguments...).Error()}
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// GetStatus returns the status of the *Error in err's chain, or 0 if there is
// none, as after a connection failure.
func GetStatus(err error) int {
	if apiError, ok := errors.AsType[*Error](err); ok {
		return apiError.Status
	}
	return 0
}

// IsOverloaded reports whether err's chain has an *Error with IsOverloaded.
func IsOverloaded(err error) bool {
	apiError, ok := errors.AsType[*Error](err)
	return ok && apiError.IsOverloaded
}

// WriteError sends err with its own status, 400 for a config.InputError, or 500.
func WriteError(writer http.ResponseWriter, err error) {
	status := GetStatus(err)
	if status == 0 {
		status = http.StatusInternalServerError
		if errors.As(err, new(*config.InputError)) {
			status = http.StatusBadRequest
		}
	}
	if record, isWrite := writer.(*writeRecord); isWrite {
		record.errorText = err.Error()
	}
	WriteJSON(writer, status, Error{Message: err.Error(), IsOverloaded: IsOverloaded(err)})
}

// ReadError returns the *Error of a response that reports a failure.
func ReadError(response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	apiError := &Error{Status: response.StatusCode}
	if json.Unmarshal(body, apiError) != nil || apiError.Message == "" {
		apiError.Message = fmt.Sprintf("%s: HTTP %d: %.200q", response.Request.URL, response.StatusCode, strings.TrimSpace(string(body)))
	}
	return apiError
}
