package durable

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// maxLinkCount is the kernel's limit on the symbolic links in one path.
const maxLinkCount = 40

// ResolveLink returns the file that a write to path replaces: path itself, or the target of the symbolic link there, which need not exist.
// It refuses another user's link to a directory of a third owner, through which that user could make root overwrite any file.
func ResolveLink(path string) (string, error) {
	for range maxLinkCount {
		link, err := os.Lstat(path)
		if err != nil || link.Mode()&fs.ModeSymlink == 0 {
			return path, nil //nolint:nilerr // The write itself reports an unusable path.
		}
		target, err := os.Readlink(path)
		if err != nil {
			return "", err
		}
		if !filepath.IsAbs(target) {
			target = filepath.Dir(path) + "/" + target // filepath.Join would remove a ".." that follows a linked directory.
		}
		directory, name := filepath.Split(target)
		if directory, err = filepath.EvalSymlinks(directory); err != nil {
			return "", fmt.Errorf("symbolic link %s: %w", path, err)
		}
		linkOwner, directoryOwner := link.Sys().(*syscall.Stat_t).Uid, findOwnerAsRoot(directory)
		if directoryOwner != nil && linkOwner != 0 && linkOwner != directoryOwner.Uid {
			return "", fmt.Errorf("symbolic link %s belongs to user %d, who does not own %s", path, linkOwner, directory)
		}
		path = filepath.Join(directory, name)
	}
	return "", fmt.Errorf("symbolic link %s: %w", path, syscall.ELOOP)
}

// RemoveTemporaryCopies is RemoveTemporaryFiles for the writes to path, which may be a symbolic link.
func RemoveTemporaryCopies(path string) error {
	target, err := ResolveLink(path)
	if err != nil {
		return err
	}
	return RemoveTemporaryFiles(filepath.Dir(target), filepath.Base(target))
}
