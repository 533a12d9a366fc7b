package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindRestartSetting(t *testing.T) {
	type Common struct {
		Name string `toml:"name,omitempty"`
	}
	type settings struct {
		Common   `reload:"restart"`
		HoldTime *int `toml:"hold_time,omitempty" reload:"restart"`
		Count    int  `toml:"count"`
	}
	current := settings{HoldTime: new(1)}
	for expected, next := range map[string]settings{
		"":          {HoldTime: new(1), Count: 1},
		"name":      {HoldTime: new(1), Common: Common{Name: "a"}},
		"hold_time": {HoldTime: new(2)},
	} {
		require.Equal(t, expected, FindRestartSetting(&current, &next))
	}
}
