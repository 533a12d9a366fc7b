// Package join owns `pathseal join`: it creates a host's key, has a member's CA certify it against a token,
// and writes the host's credentials and configuration.
package join

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/jointoken"
)

// Options is what the user states besides the token.
type Options struct {
	// Directory is empty for the default of the token's role.
	Directory string
	Settings  Settings
	// ReportDelay is called once, with the cause, if no CA has answered the first attempt.
	ReportDelay func(error)
}

// Result describes a completed join.
type Result struct {
	Holder               identity.Identity `json:"holder"`
	CredentialsDirectory string            `json:"credentials_directory"`
	// ConfigFile is empty for an operator. IsConfigKept means that it existed, and is unchanged.
	ConfigFile   string `json:"config_file,omitempty"`
	IsConfigKept bool   `json:"config_kept,omitempty"`
}

// Run joins with token. It checks everything that it can before it uses the token, and a refusal leaves no file behind.
// After any other failure, a repetition continues with the same key.
func Run(ctx context.Context, token jointoken.Token, options Options) (Result, error) {
	files, err := newLayout(token.Holder.Role, options.Directory)
	if err != nil {
		return Result{}, err
	}
	// Each token has a key of its own, so that a host never keeps one that may have leaked.
	keyPath := filepath.Join(files.credentialsDirectory, "join-"+jointoken.FormatID(token.Secret.ComputeDigest())+".pem")
	result := Result{Holder: token.Holder, CredentialsDirectory: files.credentialsDirectory, ConfigFile: files.configFile}
	if result.IsConfigKept, err = files.checkExistingFiles(token.Holder, keyPath); err != nil {
		return Result{}, err
	}
	if result.IsConfigKept && !options.Settings.isZero() && !pathExists(keyPath) {
		return Result{}, config.InputErrorf("%s exists and would be kept: omit the flags that set it, or remove it", files.configFile)
	}
	if err := options.Settings.check(token, files); err != nil {
		return Result{}, &config.InputError{Err: err}
	}
	keyPEM, removeCreated, err := prepareKey(keyPath)
	if err != nil {
		return Result{}, err
	}
	request := api.JoinRequest{Secret: token.Secret[:], ExpiresAt: token.ExpiresAt, IsConfigKept: result.IsConfigKept}
	if request.CertificateRequest, err = identity.CreateLeafRequest(keyPEM); err != nil {
		return Result{}, config.NewFileError(keyPath, err)
	}
	exchange := &exchange{token: token, reportDelay: options.ReportDelay}
	response, err := exchange.sendRequest(ctx, request)
	if err != nil && !exchange.mayBeUsed {
		removeCreated()
		return Result{}, fmt.Errorf("%w; nothing was changed", err)
	}
	if err == nil {
		err = files.saveResponse(token, keyPEM, response)
	}
	if err == nil && files.configFile != "" && !result.IsConfigKept {
		err = files.saveConfig(options.Settings.buildConfig(token, files, response, exchange.localAddress))
	}
	if err != nil {
		return Result{}, fmt.Errorf("%w; repeat the command on this host to continue with the key in %s", err, keyPath)
	}
	if err := files.applyOwner(); err != nil {
		return Result{}, err
	}
	return result, os.RemoveAll(keyPath) // A concurrent repetition may have removed it.
}

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// prepareKey returns the key at path, which it creates durably if needed, and a function that removes whatever it has created.
func prepareKey(path string) (keyPEM []byte, removeCreated func(), err error) {
	keyPEM, err = config.ReadText(path, identity.MaxPEMBytes)
	if !errors.Is(err, fs.ErrNotExist) {
		return keyPEM, func() {}, err
	}
	var created []string
	for missing := path; !pathExists(missing) && missing != filepath.Dir(missing); missing = filepath.Dir(missing) {
		created = append(created, missing)
	}
	removeCreated = func() {
		for _, path := range created {
			_ = os.Remove(path) // A directory that another command has filled meanwhile stays.
		}
	}
	if _, keyPEM, err = identity.GenerateLeafKey(); err != nil {
		return nil, nil, err
	}
	// A daemon's user must be able to pass through the parent directory.
	err = durable.CreateDirectory(filepath.Dir(filepath.Dir(path)), 0o755)
	if err == nil {
		err = durable.CreateDirectory(filepath.Dir(path), 0o700)
	}
	if err == nil {
		err = durable.CreateFile(path, keyPEM, 0o600)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil, nil, fmt.Errorf("another command is joining with this token: %w", err)
	} else if err != nil {
		removeCreated()
		return nil, nil, config.InputErrorf("%w; the token is unused: choose another --directory, or run as its owner", err)
	}
	return keyPEM, removeCreated, nil
}
