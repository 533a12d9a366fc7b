package enrolment

import (
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/config"
)

// findMembersDirectory returns the members_directory of the federation in directory.
func findMembersDirectory(directory string) string {
	// An invalid file must not stop a revocation, whose confirmation shows whether the trust anchor has read it.
	settings, err := ca.LoadConfig(filepath.Join(directory, configBackupName))
	if err == nil && settings.TrustAnchor && isSamePath(filepath.Dir(settings.KeyFile.String()), directory) {
		return settings.MembersDirectory.String()
	}
	return filepath.Join(directory, ca.MembersDirectoryName)
}

// CheckMembersDirectory returns an error if settings are of a trust anchor that would not read what a Federation writes.
func CheckMembersDirectory(settings *ca.Config) error {
	if !settings.TrustAnchor {
		return nil
	}
	directory := filepath.Dir(settings.KeyFile.String())
	configured, expected := settings.MembersDirectory.String(), findMembersDirectory(directory)
	if isSamePath(configured, expected) {
		return nil
	}
	return config.InputErrorf("members_directory is %s, but the 'federation' commands write to %s: use that, or set it in %s",
		configured, expected, filepath.Join(directory, configBackupName))
}

func isSamePath(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return first == second || firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}
