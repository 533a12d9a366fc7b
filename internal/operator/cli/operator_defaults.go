package cli

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/join"
)

// applyDefaults fills the options that no flag has set from the environment, and then from the files that `pathseal join` writes.
func (o *fleetOptions) applyDefaults() error {
	if o.labDirectory == "" && len(o.servers) == 0 {
		o.labDirectory = os.Getenv("PATHSEAL_LAB")
		o.servers = strings.Fields(strings.ReplaceAll(os.Getenv("PATHSEAL_SERVER"), ",", " "))
	}
	o.credentialsDirectory = cmp.Or(o.credentialsDirectory, os.Getenv("PATHSEAL_CREDENTIALS"))
	if directory, err := join.GetDefaultOperatorDirectory(); err == nil && o.credentialsDirectory == "" {
		if _, err := os.Stat(identity.NewFiles(directory).CertFile.String()); err == nil {
			o.credentialsDirectory = directory
		}
	}
	if o.labDirectory != "" || len(o.servers) > 0 || o.credentialsDirectory == "" {
		return nil
	}
	err := config.ScanFields(filepath.Join(o.credentialsDirectory, join.ServersFileName), func(addresses []string) error {
		o.servers = append(o.servers, addresses...)
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
