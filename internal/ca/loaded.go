package ca

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

// AppliedVersionFileName, in a member's data directory, holds the version of the configuration that the host last applied.
const AppliedVersionFileName = "applied.json"

// AppliedVersion is the content of AppliedVersionFileName.
type AppliedVersion struct {
	EnrolmentSKI model.SKI `json:"enrolment_ski"`
	memberlog.Version
	// Unconfirmed is the part of Version that a start has proposed, and that has not been in force since. A reload submits it again.
	Unconfirmed memberlog.Version `json:"unconfirmed,omitzero"`
	// UnchangedAt is when the file last had nothing that Version lacks. Any addition to it was decided later.
	UnchangedAt logclient.Timestamp `json:"unchanged_at,omitzero"`
}

// LoadedConfig is everything that a reload replaces. It is immutable.
type LoadedConfig struct {
	*Config
	// Version is what the file and its roa_file say about the member's state.
	Version memberlog.Version
	// BlankROAFileError refuses a reload and `ca apply-config`. A CA that starts with it keeps its published ROAs.
	BlankROAFileError error
	// Sources describes the files before they were read.
	Sources SourceFiles
}

// SourceFiles holds the result of os.Stat by path. It is nil for a file that does not exist.
type SourceFiles map[string]fs.FileInfo

func (s SourceFiles) addFile(path string) {
	if path != "" {
		s[path], _ = os.Stat(path) // The read reports an error.
	}
}

// AreUnchanged reports whether no file has been written, replaced, created or deleted.
func (s SourceFiles) AreUnchanged() bool {
	for path, previous := range s {
		info, err := os.Stat(path)
		if previous == nil && errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil || !os.SameFile(info, previous) || !info.ModTime().Equal(previous.ModTime()) || info.Size() != previous.Size() {
			return false
		}
	}
	return true
}

// GetModificationTime returns the latest among the files.
func (s SourceFiles) GetModificationTime() (latest time.Time) {
	for _, info := range s {
		if info != nil {
			latest = clock.SelectLater(latest, info.ModTime())
		}
	}
	return latest
}

// RouterRemoval decommissions a router, also at a start. The absence of a [[router]] table does not,
// because the configuration may be older than the enrolment.
type RouterRemoval struct {
	// Name is the router's name.
	Name string `toml:"name"`
	// Time is when it was decommissioned. The table does not end an enrolment of a later time.
	Time time.Time `toml:"time"`
}

// newLoadedConfig leaves Version.ROAs to loadPayloads.
func newLoadedConfig(settings *Config) *LoadedConfig {
	version := memberlog.Version{Freeze: settings.Freeze}
	version.ASPAs, _ = settings.buildASPAs() // Validate has checked them.
	for _, router := range settings.Routers {
		if router.ASN == settings.ASN {
			router.ASN = 0
		}
		version.Routers = append(version.Routers, memberlog.Router{
			Name: router.Name, Address: router.Address, ASN: router.ASN, StandardRTR: router.StandardRTR, External: router.External,
		})
	}
	version.Routers = memberlog.SortRouters(version.Routers)
	for _, removal := range settings.RemovedRouters {
		version.Removals = append(version.Removals, memberlog.Removal(removal))
	}
	return &LoadedConfig{Config: settings, Version: version}
}
