package config

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

type optionalSettings struct {
	Name     string    `toml:"name,omitempty"`
	Limit    uint32    `toml:"limit,omitempty"`
	Interval Duration  `toml:"interval,omitempty"`
	Count    uint8     `toml:"count,omitempty" config:"zero"`
	Timeout  *Duration `toml:"timeout,omitempty"`
	Denied   []string  `toml:"denied,omitempty"`
	Matched  []string  `toml:"matched,omitempty" config:"nonempty"`
}

func TestValueThatWouldCountAsAbsentIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"name = ''": ":2: name is empty", "name = ' '": ":2: name is empty", "denied = ['a',\n'']": ":3: denied is empty",
		"limit = 0": ":2: limit must not be zero", "limit = 0x0": ":2: limit must not", "interval = '0s'": ":2: interval must not",
		"interval = 0": ":2: interval must not", "matched = []": ":2: matched is empty",
		"denied = ['a']\nDenied = []": `:3: key "Denied" is also spelled "denied"`,
	} {
		assert.ErrorContains(t, Load(writeTestFile(t, "\n"+text), &optionalSettings{}), expected)
	}
	require.NoError(t, Load(writeTestFile(t, "count = 0\ntimeout = '0s'\ndenied = []"), &optionalSettings{}))
}

func TestStringTypeIsCheckedByItsParser(t *testing.T) {
	var settings struct {
		Format model.SignatureFormat `toml:"format"`
	}
	require.ErrorContains(t, Load(writeTestFile(t, "\nformat = 'PACKED'"), &settings), `:2: format is refused: signature format "PACKED"`)
	require.NoError(t, Load(writeTestFile(t, "format = 'packed'"), &settings))
	require.Equal(t, model.FormatPacked, settings.Format)
}

func TestValidationErrorsHaveTheLineOfTheirSetting(t *testing.T) {
	const text = `name = "a"
list = ["x",
  "y"]
inline = [{ name = "a" },
  { name = "b" }]
[[policy]]
[[policy.rule]]
action = "a"
[[policy]]
[[policy.rule]]
[[policy.rule]]
action = "b"
`
	atRule := func(message string, index int) error {
		return AtIndex(fmt.Errorf("rule: %w", AtIndex(errors.New(message), "rule", index)), "policy", 1)
	}
	for err, expectedLine := range map[error]int{
		errors.New("name is invalid"): 1, errors.New("asn is required"): 0, errors.New("policy is invalid"): 0,
		AtKey(errors.New("too long"), "list"): 2, AtIndex(errors.New("too long"), "list", 1): 3,
		AtIndex(errors.New("name is invalid"), "inline", 1): 5,
		atRule("action is invalid", 1):                      12, atRule("action is required", 0): 10,
	} {
		assert.Equal(t, expectedLine, findLine([]byte(text), getErrorPath(err)), "%v", err)
	}
}

func TestBlankListIsRefusedButACommentIsAnEmptyList(t *testing.T) {
	visit := func([]string) error { return errors.New("unexpected entry") }
	for _, text := range []string{"", "\n", "\ufeff \r\n"} {
		assert.ErrorIs(t, ScanFields(writeTestFile(t, text), visit), ErrBlankList)
	}
	require.NoError(t, ScanFields(writeTestFile(t, "# none\n"), visit))
}
