package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/node/durable"
)

const (
	stampPrefix = "stamp-"
	// stampLifetime bounds the age of a running replica's copy that is not recognized after a restore in place.
	stampLifetime = time.Minute
)

// stamp is an empty file that the database names by its result of getFileID. A restore can overwrite the database in place, but cannot
// create a deleted stamp again with the same ID. A change time would also differ after chown, which must not stop the repository.
type stamp struct {
	path, id  string
	createdAt time.Time
	// isOnlyStamp means that the database has this stamp, and that the earlier ones are deleted.
	isOnlyStamp bool
}

// getFileID returns the inode number of path and, where the file system records it, its creation time.
func getFileID(path string) (string, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fmt.Sprintf("%d:%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), err
}

func (s *Store) listStampPaths() (paths []string) {
	files, _ := os.ReadDir(s.directory) // Without its stamp the disk counts as a copy.
	for _, file := range files {
		if strings.HasPrefix(file.Name(), stampPrefix) {
			paths = append(paths, filepath.Join(s.directory, file.Name()))
		}
	}
	return paths
}

// isOriginal reports whether savedID, a metadata.FileID, is that of the directory's files. An earlier release wrote no stamp.
func (s *Store) isOriginal(savedID string) bool {
	paths := s.listStampPaths()
	return len(paths) == 0 && savedID == s.fileID || slices.ContainsFunc(paths, func(path string) bool {
		id, err := getFileID(path)
		return err == nil && savedID == s.fileID+" "+id
	})
}

// renewStamp creates a stamp for the first write after a start, and for the first after stampLifetime.
func (s *Store) renewStamp() (err error) {
	if s.stamp.id != "" && (!s.stamp.isOnlyStamp || time.Since(s.stamp.createdAt) < stampLifetime) {
		return nil
	}
	next := stamp{path: filepath.Join(s.directory, stampPrefix+rand.Text()), createdAt: time.Now()}
	if err = durable.WriteFile(next.path, nil, 0o600); err == nil {
		next.id, err = getFileID(next.path)
	}
	if err == nil {
		s.stamp = next
	}
	return err
}

// removeEarlierStamps must follow a write of the current one.
func (s *Store) removeEarlierStamps() (err error) {
	if s.stamp.isOnlyStamp {
		return nil
	}
	for _, path := range s.listStampPaths() {
		if path != s.stamp.path {
			err = errors.Join(err, os.Remove(path))
		}
	}
	s.stamp.isOnlyStamp = err == nil
	return err
}
