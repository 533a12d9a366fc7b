package enrolment

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/config"
)

// ErrUnknownMembersDirectory means that a federation's ca.toml is too damaged to name its members_directory.
var ErrUnknownMembersDirectory = errors.New("cannot determine members_directory")

// anchorSettings is the part of a federation's ca.toml that its commands use.
type anchorSettings struct {
	TrustAnchor      bool            `toml:"trust_anchor"`
	KeyFile          config.Path     `toml:"key_file"`
	MembersDirectory config.Path     `toml:"members_directory"`
	Repository       []string        `toml:"repository"`
	Cycle            config.Duration `toml:"cycle"`
}

// loadAnchorSettings returns zero settings unless the ca.toml in directory configures that directory's trust anchor.
func loadAnchorSettings(directory string) (settings anchorSettings) {
	if config.LoadSubset(filepath.Join(directory, configBackupName), &settings) != nil || !settings.TrustAnchor ||
		!isSamePath(filepath.Dir(settings.KeyFile.String()), directory) {
		return anchorSettings{}
	}
	return settings
}

// FindMembersDirectory returns the members_directory of the federation in directory.
// With ErrUnknownMembersDirectory, its only error, it returns the default.
func FindMembersDirectory(directory string) (string, error) {
	if configured := loadAnchorSettings(directory).MembersDirectory; configured != "" {
		return configured.String(), nil
	}
	configPath, defaultDirectory := filepath.Join(directory, configBackupName), filepath.Join(directory, ca.MembersDirectoryName)
	// Only a valid file is known to configure another CA: in an invalid one, one of those keys may be misspelled.
	if _, err := ca.LoadConfig(configPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return defaultDirectory, fmt.Errorf("%w: %w", ErrUnknownMembersDirectory, err)
	}
	return defaultDirectory, nil
}

// CheckMembersDirectory returns an error if settings are of a trust anchor that would not read what a Federation writes.
func CheckMembersDirectory(settings *ca.Config) error {
	if !settings.TrustAnchor {
		return nil
	}
	directory := filepath.Dir(settings.KeyFile.String())
	configured := settings.MembersDirectory.String()
	expected, err := FindMembersDirectory(directory)
	if err != nil || isSamePath(configured, expected) {
		return err
	}
	return config.InputErrorf("members_directory is %s, but the 'federation' commands write to %s: use that, or set it in %s",
		configured, expected, filepath.Join(directory, configBackupName))
}

func isSamePath(first, second string) bool {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	return first == second || firstErr == nil && secondErr == nil && os.SameFile(firstInfo, secondInfo)
}
