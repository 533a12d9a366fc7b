package supervisor

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/config"
)

// pauseTimeout bounds the wait for the threads of a process to leave their system calls.
const pauseTimeout = 30 * time.Second

func (s *supervisor) getBackupPath(node *inventory.Node, name string) string {
	return s.inventory.ResolvePath(node.DataDirectory) + ".backup-" + url.PathEscape(name)
}

// backUpData copies the data directory of node. A running node is paused meanwhile,
// so that the copy is crash-consistent, like a file system snapshot.
func (s *supervisor) backUpData(node *inventory.Node, name string) error {
	backupPath := s.getBackupPath(node, name)
	if err := os.RemoveAll(backupPath); err != nil {
		return err
	}
	child := s.processes.getProcess(node.ID)
	if child.state == StateRunning {
		s.processes.sendSignal(node.ID, syscall.SIGSTOP)
		defer s.processes.sendSignal(node.ID, syscall.SIGCONT)
	}
	for deadline := time.Now().Add(pauseTimeout); child.PID != 0 && usage.HasActiveThread(child.PID); {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s did not pause within %s", node.ID, pauseTimeout)
		}
		time.Sleep(time.Millisecond)
	}
	return copyDirectory(s.inventory.ResolvePath(node.DataDirectory), backupPath)
}

// wipeData leaves a stopped node with an empty data directory.
func (s *supervisor) wipeData(node *inventory.Node) error {
	if s.processes.getProcess(node.ID).PID != 0 {
		return config.InputErrorf("%s is running: kill it before changing its data directory", node.ID)
	}
	dataPath := s.inventory.ResolvePath(node.DataDirectory)
	if err := os.RemoveAll(dataPath); err != nil {
		return err
	}
	return os.Mkdir(dataPath, 0o700)
}

// restoreData replaces the data directory of a stopped node with a backup.
func (s *supervisor) restoreData(node *inventory.Node, name string) error {
	backupPath := s.getBackupPath(node, name)
	if _, err := os.Stat(backupPath); err != nil {
		return config.InputErrorf("%s has no backup %q: %w", node.ID, name, err)
	}
	if err := s.wipeData(node); err != nil {
		return err
	}
	return copyDirectory(backupPath, s.inventory.ResolvePath(node.DataDirectory))
}

// copyDirectory differs from os.CopyFS in that only the owner can read the copy, which holds keys.
func copyDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(destination, path), 0o700)
		}
		input, err := os.Open(filepath.Join(source, path))
		if err != nil {
			return err
		}
		defer func() { _ = input.Close() }()
		output, err := os.OpenFile(filepath.Join(destination, path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		_, err = io.Copy(output, input)
		return errors.Join(err, output.Close())
	})
}
