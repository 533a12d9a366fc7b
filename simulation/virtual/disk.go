package virtual

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// databaseSuffix marks bbolt's files. bbolt flushes without package host, and a transaction takes no virtual time.
// So the content of such a file is always durable.
const databaseSuffix = ".db"

// fileID includes the creation time, because a file system may reuse an inode.
type fileID struct {
	inode     uint64
	createdAt unix.StatxTimestamp
}

// disk knows which part of a real directory is on stable storage.
type disk struct {
	directory, keyDirectory string
	contents                map[fileID][]byte
	// entries maps the path of each regular file to its flushed directory entry.
	entries map[string]fileID
}

func getFileID(directoryDescriptor int, path string) (fileID, error) {
	var status unix.Statx_t
	err := unix.Statx(directoryDescriptor, path, unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fileID{status.Ino, status.Btime}, err
}

func containsPath(directory, path string) bool {
	return directory != "" && strings.HasPrefix(path+"/", directory+"/")
}

func (d *disk) listFiles() (map[string]fileID, error) {
	files := map[string]fileID{}
	if _, err := os.Stat(d.directory); errors.Is(err, fs.ErrNotExist) {
		return files, nil
	}
	return files, filepath.WalkDir(d.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = getFileID(unix.AT_FDCWD, path)
		}
		return err
	})
}

func (d *disk) flushAll() (err error) {
	d.contents = map[fileID][]byte{}
	d.entries, err = d.listFiles()
	for _, path := range slices.Sorted(maps.Keys(d.entries)) {
		if err == nil && !strings.HasSuffix(path, databaseSuffix) {
			d.contents[d.entries[path]], err = os.ReadFile(path)
		}
	}
	return err
}

func (d *disk) flushFile(file *os.File) error {
	path := filepath.Clean(file.Name())
	if !containsPath(d.directory, path) {
		return nil
	}
	info, err := file.Stat()
	if err != nil {
		return err
	} else if info.IsDir() {
		return d.flushDirectory(path)
	}
	id, err := getFileID(int(file.Fd()), "")
	if err == nil {
		d.contents[id], err = os.ReadFile(fmt.Sprint("/proc/self/fd/", file.Fd()))
	}
	return err
}

func (d *disk) flushDirectory(directory string) error {
	files, err := d.listFiles()
	isReferenced := map[fileID]bool{}
	maps.DeleteFunc(d.entries, func(path string, _ fileID) bool { return filepath.Dir(path) == directory })
	for path, id := range files {
		isReferenced[id] = true
		if filepath.Dir(path) == directory {
			d.entries[path] = id
		}
	}
	for _, id := range d.entries {
		isReferenced[id] = true
	}
	maps.DeleteFunc(d.contents, func(id fileID, _ []byte) bool { return !isReferenced[id] })
	return err
}

func (d *disk) discardUnflushedWrites() error {
	files, err := d.listFiles()
	for path, id := range files {
		if d.entries[path] != id {
			err = errors.Join(err, os.Remove(path))
		}
	}
	for path, id := range d.entries {
		if !strings.HasSuffix(path, databaseSuffix) {
			err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, d.contents[id], 0o600))
		}
	}
	return errors.Join(err, d.flushAll())
}

// releaseLocks unlocks every open file in the two directories. The descriptors of a killed process stay open.
func (d *disk) releaseLocks() {
	if d.directory+d.keyDirectory == "" {
		return
	}
	entries, _ := os.ReadDir("/proc/self/fd") // Otherwise the next process reports the lock.
	for _, entry := range entries {
		path, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		if containsPath(d.directory, path) || containsPath(d.keyDirectory, path) {
			descriptor, _ := strconv.Atoi(entry.Name())
			_ = unix.Flock(descriptor, unix.LOCK_UN)
		}
	}
}
