package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"pathseal.example/pathseal/internal/node/config"
)

const (
	actionAnnounce = "announce"
	actionWithdraw = "withdraw"
)

// Load reads and validates a scenario file. An unknown field is ignored with a
// warning. Every error is a config.InputError.
func Load(path string) (s *Scenario, warnings []string, err error) {
	text, err := config.ReadText(path, MaxFileBytes)
	if err != nil {
		return nil, nil, err
	}
	return parseScenario(path, text)
}

func parseScenario(path string, text []byte) (*Scenario, []string, error) {
	var document struct {
		Scenario
		Events []json.RawMessage `json:"events"`
	}
	decoder := fileDecoder{path: path, line: 1}
	if err := decoder.decodeValue(text, &document); err != nil {
		return nil, nil, err
	}
	if len(document.Events) > MaxEventCount {
		return nil, nil, config.NewFileError(path, fmt.Errorf("%d events exceed the limit of %d", len(document.Events), MaxEventCount))
	}
	s := &document.Scenario
	s.file = path
	s.Events = make([]Event, len(document.Events))
	for index, encoded := range document.Events {
		var preceding []byte
		preceding, text, _ = bytes.Cut(text, encoded)
		decoder.line += countNewlines(preceding)
		s.Events[index].line = decoder.line
		if err := decoder.decodeValue(encoded, &s.Events[index]); err != nil {
			return nil, nil, err
		}
		decoder.line += countNewlines(encoded)
	}
	return s, decoder.warnings, s.Validate()
}

func countNewlines(text []byte) int { return bytes.Count(text, []byte("\n")) }

// fileDecoder decodes JSON values that start at line of the file at path.
type fileDecoder struct {
	path     string
	line     int
	warnings []string
}

func (d *fileDecoder) decodeValue(text []byte, target any) error {
	if err := json.Unmarshal(text, target); err != nil {
		line := d.line
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
			line += countNewlines(text[:max(min(int(syntax.Offset), len(text))-1, 0)])
		} else if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			err = fmt.Errorf("field %q is a JSON %s: expected %s",
				strings.TrimPrefix(mismatch.Field, "Scenario."), mismatch.Value, mismatch.Type.Kind())
		}
		return &config.InputError{File: d.path, Line: line, Err: err}
	}
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	if err := strict.Decode(target); err != nil {
		d.warnings = append(d.warnings, fmt.Sprintf("%s:%d: ignoring %s", d.path, d.line, strings.TrimPrefix(err.Error(), "json: ")))
	}
	return nil
}

// UnmarshalJSON implements json.Unmarshaler. The last column is optional.
func (u *RouteUpdate) UnmarshalJSON(text []byte) error {
	var action string
	columns := []any{&u.Time, &action, &u.Prefix, &u.OriginASN, &u.PrependCount}
	if json.Unmarshal(text, &columns) != nil || len(columns) < 4 || len(columns) > 5 || action != actionAnnounce && action != actionWithdraw {
		return fmt.Errorf(`update %.200s is invalid: expected [time, "announce" or "withdraw", prefix, origin ASN, extra prepends]`, text)
	}
	u.Withdraw = action == actionWithdraw
	return nil
}

// MarshalJSON implements json.Marshaler.
func (u RouteUpdate) MarshalJSON() ([]byte, error) {
	action := actionAnnounce
	if u.Withdraw {
		action = actionWithdraw
	}
	return json.Marshal([]any{u.Time, action, u.Prefix, u.OriginASN, u.PrependCount})
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *CacheName) UnmarshalJSON(text []byte) error {
	if json.Unmarshal(text, new(uint32)) == nil {
		*n = CacheName(text)
		return nil
	}
	return json.Unmarshal(text, (*string)(n))
}
