package testutil

import (
	"os"
	"os/exec"
	"testing"
)

// V040BinaryVariable is the environment variable with the path of GetV040Binary.
const V040BinaryVariable = "PATHSEAL_V040_BINARY"

// GetPreviousBinary returns the executable of release v0.3.0, or skips the test.
func GetPreviousBinary(t testing.TB) string { return getReleaseBinary(t, "PATHSEAL_PREVIOUS_BINARY") }

// GetV040Binary returns the executable of release v0.4.0, or skips the test.
func GetV040Binary(t testing.TB) string { return getReleaseBinary(t, V040BinaryVariable) }

func getReleaseBinary(t testing.TB, variable string) string {
	path := os.Getenv(variable)
	if path == "" {
		t.Skipf("%s is not set: run 'make upgrade'", variable)
	}
	return path
}

// RequirePrograms skips the test if a program is not on PATH, or fails it if CI is set.
func RequirePrograms(t testing.TB, names ...string) {
	t.Helper()
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil && os.Getenv("CI") == "" {
			t.Skip("requires " + name)
		} else if err != nil {
			t.Fatal(err)
		}
	}
}
