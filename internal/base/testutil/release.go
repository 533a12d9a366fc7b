package testutil

import (
	"os"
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
