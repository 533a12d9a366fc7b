// Package durable owns crash-safe file replacement and the lock that keeps two
// processes out of one data directory.
package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"pathseal.example/pathseal/internal/base/host"
)

// WriteFile atomically replaces path with data. When it returns nil, the
// content and the directory entry are on stable storage. After an error or a
// crash, path holds either its previous content or data, never a mixture.
// A file that root replaces keeps its owner. A symbolic link stays, and its target is replaced.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return WriteStream(path, bytes.NewReader(data), mode)
}

// WriteStream is WriteFile for content that is read from source.
func WriteStream(path string, source io.Reader, mode fs.FileMode) error {
	path, err := ResolveLink(path)
	if err != nil {
		return err
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("write %s: not a regular file", path)
	}
	return installFile(path, source, mode, os.Rename)
}

// CreateFile is WriteFile for a path that must not exist yet. If it exists, the
// error matches fs.ErrExist and the file is unchanged.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	return installFile(path, bytes.NewReader(data), mode, func(temporaryPath, path string) error {
		if err := os.Link(temporaryPath, path); err != nil {
			return errors.Unwrap(err)
		}
		return os.Remove(temporaryPath)
	})
}

func installFile(path string, source io.Reader, mode fs.FileMode, install func(temporaryPath, path string) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, formatTemporaryPattern(filepath.Base(path)))
	if err != nil {
		return fmt.Errorf("write %s: %w", path, errors.Unwrap(err))
	}
	_, err = io.Copy(file, source)
	err = errors.Join(err, file.Chmod(mode))
	if owner := findOwnerAsRoot(path); owner != nil {
		_ = file.Chown(int(owner.Uid), int(owner.Gid)) // A root without CAP_CHOWN must still be able to write.
	}
	err = errors.Join(err, host.SyncFile(file), file.Close())
	if err == nil {
		err = install(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

// findOwnerAsRoot returns the status of path if it exists and this process runs as root, and otherwise nil.
func findOwnerAsRoot(path string) *syscall.Stat_t {
	if os.Geteuid() != 0 {
		return nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil
	}
	return info.Sys().(*syscall.Stat_t)
}

// ApplyDirectoryOwner gives the files in directory to its owner, if this process runs as root and that is another user.
func ApplyDirectoryOwner(directory string) error {
	owner := findOwnerAsRoot(directory)
	if owner == nil || owner.Uid == 0 {
		return nil
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	entries, err := fs.ReadDir(root.FS(), ".")
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			_ = root.Lchown(entry.Name(), int(owner.Uid), int(owner.Gid)) // As in installFile.
		}
	}
	return errors.Join(err, root.Close())
}

func formatTemporaryPattern(name string) string { return "." + name + ".tmp*" }

// RemoveTemporaryFiles removes what crashes have left of writes to the files in directory whose names
// match namePattern (see filepath.Match). The caller must exclude concurrent writes to those files.
func RemoveTemporaryFiles(directory, namePattern string) error {
	names, err := fs.Glob(os.DirFS(directory), formatTemporaryPattern(namePattern))
	for _, name := range names {
		err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
	}
	return err
}

// SyncDirectory flushes the entries of directory to stable storage.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(host.SyncFile(file), file.Close())
}

// CreateDirectory is os.MkdirAll with every new entry flushed to stable storage.
func CreateDirectory(directory string, mode fs.FileMode) error {
	directory = filepath.Clean(directory)
	if info, err := os.Stat(directory); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(directory)
	if parent != directory {
		if err := CreateDirectory(parent, mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// CreateMissingFile is CreateFile that also creates the parent directories
// (mode 0700) and succeeds without a change if path exists.
func CreateMissingFile(path string, data []byte, mode fs.FileMode) error {
	if err := CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := CreateFile(path, data, mode); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
