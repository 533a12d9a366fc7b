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

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/repo/consensus"
)

const (
	stampPrefix = "stamp-"
	// stampLifetime bounds the age of a running replica's copy that is not recognized after a restore in place.
	stampLifetime = time.Minute
)

// stamp is an empty file that the database names by its result of getFileID. A restore can overwrite the database in place, but cannot
// create a deleted stamp again with the same ID. A change time would also differ after chown, which must not stop the repository.
type stamp struct {
	path, id   string
	selectedAt time.Time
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

// isOriginal reports whether savedID, a metadata.FileID, is that of the directory's files. An earlier release names no stamp.
func (s *Store) isOriginal(savedID string) bool {
	return savedID == s.fileID || slices.ContainsFunc(s.listStampPaths(), func(path string) bool {
		id, err := getFileID(path)
		return err == nil && savedID == s.fileID+" "+id
	})
}

// InvalidateBackups makes every earlier backup of the directory count as a copy, even after a restore in place. disk is the result
// of Open. A replica calls it at its start, since it can acknowledge revocation records without any SaveWrite.
// The store remains usable after an error.
func (s *Store) InvalidateBackups(disk consensus.DiskState) error {
	disk.Entries = nil
	write := &consensus.Write{DiskState: disk}
	if s.saved.FileID == s.fileID {
		if err := s.replaceDatabase(write); err != nil {
			return err
		}
	}
	if !disk.Intact {
		return nil
	}
	return s.SaveWrite(write)
}

// replaceDatabase moves the database to a new inode, because the backups of an earlier release name no stamp that could be deleted.
// The rename is durable before the next commit, which follows the first createStamp.
func (s *Store) replaceDatabase(write *consensus.Write) (err error) {
	path := filepath.Join(s.directory, databaseName)
	nextPath := path + ".next"
	defer os.Remove(nextPath) //nolint:errcheck // It exists only after a failure.
	if err := s.database.View(func(transaction *bbolt.Tx) error { return transaction.CopyFile(nextPath, 0o600) }); err != nil {
		return err
	}
	next := Store{directory: s.directory, saved: s.saved}
	if next.database, err = openDatabase(nextPath); err != nil {
		return err
	}
	if next.fileID, err = getFileID(nextPath); err == nil {
		err = next.commitWrite(write, next.fileID)
	}
	if err == nil {
		err = os.Rename(nextPath, path)
	}
	if err == nil {
		*s, next = next, *s
	}
	return errors.Join(err, next.database.Close())
}

// createStamp returns the zero value with an error.
func createStamp(directory string) (stamp, error) {
	path := filepath.Join(directory, stampPrefix+rand.Text())
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return stamp{}, err
	}
	id, err := getFileID(path)
	if err = errors.Join(err, host.SyncFile(file), file.Close(), durable.SyncDirectory(directory)); err != nil {
		return stamp{}, errors.Join(err, os.Remove(path))
	}
	return stamp{path: path, id: id}, nil
}

// renewStamp creates a stamp for the first write after a start. The first write after stampLifetime takes the spare one.
func (s *Store) renewStamp() (err error) {
	var next stamp
	if s.stamp.id == "" {
		next, err = createStamp(s.directory)
	} else if time.Since(s.stamp.selectedAt) >= stampLifetime && len(s.spareStamp) > 0 {
		next, s.spareStamp = <-s.spareStamp, nil
	}
	if next.id != "" {
		s.stamp, s.stamp.selectedAt = next, time.Now()
	}
	return err
}

// removeEarlierStamps must follow a write of the current one.
func (s *Store) removeEarlierStamps() (err error) {
	if s.spareStamp != nil {
		return nil
	}
	for _, path := range s.listStampPaths() {
		if path != s.stamp.path {
			err = errors.Join(err, os.Remove(path))
		}
	}
	if err == nil {
		s.createSpareStamp()
	}
	return err
}

// createSpareStamp runs in the background, since its two flushes would double the duration of a write.
func (s *Store) createSpareStamp() {
	result, directory := make(chan stamp, 1), s.directory
	s.spareStamp = result
	go func() {
		spare, _ := createStamp(directory) // After a failure the current stamp remains, and a later write tries again.
		result <- spare
		close(result)
	}()
}
