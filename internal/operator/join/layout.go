package join

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/jointoken"
)

const (
	// ServersFileName, in an operator's credentials directory, lists the default of --server, one address per line.
	ServersFileName = "servers"

	// The directories of the package's units.
	systemConfigDirectory = "/etc/pathseal"
	systemDataDirectory   = "/var/lib/pathseal"
)

// GetDefaultOperatorDirectory returns where an operator's credentials are unless the user names a directory.
func GetDefaultOperatorDirectory() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "pathseal"), err
}

// layout names the files of one holder.
type layout struct {
	credentialsDirectory string
	// The other fields are empty for an operator. relativeCredentials and dataDirectory are as configFile states them.
	configFile, relativeCredentials, dataDirectory string
	// ownerName is the user as which the package's unit runs, if the files are that unit's.
	ownerName string
}

func newLayout(role identity.Role, directory string) (files layout, err error) {
	if role != identity.RoleRouter && role != identity.RoleCache {
		if directory == "" {
			directory, err = GetDefaultOperatorDirectory()
		}
		if err != nil {
			return files, config.InputErrorf("%w: set --directory", err)
		}
		files.credentialsDirectory, err = filepath.Abs(directory)
		return files, err
	}
	if directory, err = filepath.Abs(cmp.Or(directory, systemConfigDirectory)); err != nil {
		return files, err
	}
	name := string(role)
	files = layout{configFile: filepath.Join(directory, name+".toml"), relativeCredentials: name + "-tls", dataDirectory: name + "-data"}
	files.credentialsDirectory = filepath.Join(directory, files.relativeCredentials)
	if directory == systemConfigDirectory {
		files.dataDirectory, files.ownerName = filepath.Join(systemDataDirectory, name), "pathseal-"+name
	}
	return files, nil
}

// checkExistingFiles accepts only the files of an earlier join of holder, whose credentials are replaced.
func (l layout) checkExistingFiles(holder identity.Identity, keyPath string) (hasConfig bool, err error) {
	credentials := identity.NewFiles(l.credentialsDirectory)
	foreignFiles := []config.Path{credentials.KeyFile, credentials.CertFile, credentials.CAFile}
	if existing, _, _ := credentials.ReadHolder(); existing == holder {
		foreignFiles = nil
	} else if pathExists(keyPath) { // The interrupted join may have written the CAFile.
		foreignFiles = foreignFiles[:2]
	}
	for _, path := range foreignFiles {
		if info, err := os.Stat(path.String()); err == nil && !info.IsDir() {
			return false, config.InputErrorf("%s exists and does not belong to %s: choose another --directory", path, holder)
		}
	}
	if l.configFile == "" || !pathExists(l.configFile) {
		return false, nil
	}
	var common daemon.Common
	if err := config.LoadSubset(l.configFile, &common); err != nil {
		return false, err
	} else if common.TLS != credentials {
		return false, config.InputErrorf("%s exists and does not use the credentials in %s: remove it, or choose another --directory",
			l.configFile, l.credentialsDirectory)
	}
	return true, nil
}

// saveResponse writes the credentials, and the file that the role needs beside them.
func (l layout) saveResponse(token jointoken.Token, keyPEM []byte, response api.JoinResponse) error {
	leaf := identity.Leaf{RootPEM: response.RootPEM, CertificatePEM: response.CertificatePEM, KeyPEM: keyPEM}
	credentials, err := identity.NewCredentials(leaf)
	if err != nil {
		return fmt.Errorf("the CA's certificate is unusable: %w", err)
	} else if credentials.Identity() != token.Holder {
		return fmt.Errorf("the CA has certified %s, expected %s", credentials.Identity(), token.Holder)
	}
	if _, err := leaf.Save(l.credentialsDirectory); err != nil {
		return err
	}
	if token.Holder.Role == identity.RoleCache {
		return durable.WriteFile(filepath.Join(l.credentialsDirectory, ca.TALFileName), response.TAL, 0o644)
	} else if l.configFile == "" {
		return durable.WriteFile(filepath.Join(l.credentialsDirectory, ServersFileName), []byte(strings.Join(token.Addresses, "\n")+"\n"), 0o644)
	}
	return nil
}

func (l layout) saveConfig(settings validatedConfig) error {
	text, err := toml.Marshal(settings) // Before Validate, which adds the defaults.
	if err := errors.Join(err, settings.Validate()); err != nil {
		return err
	}
	return durable.CreateFile(l.configFile, text, 0o640)
}

// applyOwner gives the files to the unit's user, if that exists and this process runs as root.
func (l layout) applyOwner() error {
	if l.ownerName == "" || os.Geteuid() != 0 {
		return nil
	}
	owner, err := user.Lookup(l.ownerName)
	if err != nil {
		return nil //nolint:nilerr // The package is not installed, so root runs the daemon.
	}
	userID, userErr := strconv.Atoi(owner.Uid)
	groupID, groupErr := strconv.Atoi(owner.Gid)
	if err := errors.Join(userErr, groupErr); err != nil {
		return err
	}
	return errors.Join(os.Lchown(l.configFile, userID, groupID), os.Lchown(l.credentialsDirectory, userID, groupID),
		durable.ApplyDirectoryOwner(l.credentialsDirectory))
}
