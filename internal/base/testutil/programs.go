package testutil

import (
	"os"
	"os/exec"
	"testing"
)

// GetPreviousBinary returns the executable of the previous release, or skips the test.
func GetPreviousBinary(t testing.TB) string {
	path := os.Getenv("PATHSEAL_PREVIOUS_BINARY")
	if path == "" {
		t.Skip("PATHSEAL_PREVIOUS_BINARY is not set: run 'make upgrade'")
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
