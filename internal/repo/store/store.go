// Package store owns a replica's data directory: the Raft log in a bbolt database, and the
// snapshot file that the database names.
package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"path/filepath"
	"runtime/debug"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/repo/consensus"
)

const (
	formatVersion  = 1
	databaseName   = "replica.db"
	metadataBucket = "metadata"
	entryBucket    = "entries"
)

// metadata is the JSON value in metadataBucket.
type metadata struct {
	Version   int
	Lineage   consensus.Lineage
	Intact    bool
	HardState raftpb.HardState
	Snapshot  raftpb.SnapshotMetadata
	// SnapshotName is empty if there is no snapshot.
	SnapshotName string
	// FileID identifies the database file that was written and, after a space, its stamp file, so that a copy is recognized.
	// It is empty until the first start of an epoch, which needs no original disk.
	FileID string
	// Checksum is the result of computeChecksum. Earlier releases neither write nor read it.
	Checksum string `json:",omitempty"`
}

// computeChecksum returns the CRC-32 of the JSON of the other fields.
func (m metadata) computeChecksum() string {
	m.Checksum = ""
	encoded, _ := json.Marshal(m) // No field can fail.
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(encoded))
}

func newCorruptionError(cause any) error {
	return fmt.Errorf("%s is corrupt (%v); move the data directory aside, and the replica copies the others", databaseName, cause)
}

// Store is an open data directory. Only WriteSnapshot and the methods for superseded states are safe for concurrent use.
type Store struct {
	directory string
	database  *bbolt.DB
	fileID    string
	stamp     stamp
	// spareStamp delivers the successor of stamp. It is nil until the database names stamp and the earlier ones are deleted.
	spareStamp chan stamp
	saved      metadata
}

// Open reads directory, which the caller has locked. A directory without a database is a blank disk.
func Open(directory string) (*Store, consensus.DiskState, error) {
	var disk consensus.DiskState
	path := filepath.Join(directory, databaseName)
	database, err := openDatabase(path)
	if err != nil {
		return nil, disk, fmt.Errorf("open %s: %w", path, err)
	}
	store := &Store{directory: directory, database: database}
	store.fileID, err = getFileID(path)
	if err == nil {
		err = recoverCorruption(func() error {
			return database.View(func(transaction *bbolt.Tx) error { return store.readDisk(transaction, &disk) })
		})
	}
	err = errors.Join(err, durable.SyncDirectory(directory), durable.RemoveTemporaryFiles(directory, supersededPrefix+"*"))
	if err != nil {
		return nil, disk, errors.Join(fmt.Errorf("read %s: %w", path, err), database.Close())
	}
	store.removeUnusedSnapshots()
	return store, disk, nil
}

func openDatabase(path string) (database *bbolt.DB, err error) {
	err = recoverCorruption(func() (err error) {
		// bbolt disables read-ahead. Without MAP_POPULATE, loading the log after a reboot takes one disk read per page.
		options := &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType, MmapFlags: unix.MAP_POPULATE}
		database, err = bbolt.Open(path, 0o600, options)
		return err
	})
	return database, err
}

// recoverCorruption returns as an error the panic or memory fault with which bbolt reacts to a damaged page.
func recoverCorruption(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = newCorruptionError(cause)
		}
	}()
	return access()
}

// Close closes the database.
func (s *Store) Close() error {
	if s.spareStamp != nil {
		<-s.spareStamp
	}
	return s.database.Close()
}

func (s *Store) readDisk(transaction *bbolt.Tx, disk *consensus.DiskState) (err error) {
	bucket := transaction.Bucket([]byte(metadataBucket))
	if firstBucketName, _ := transaction.Cursor().First(); firstBucketName == nil {
		return nil
	} else if bucket == nil {
		return newCorruptionError("the metadata is missing")
	}
	decoder := json.NewDecoder(bytes.NewReader(bucket.Get([]byte(metadataBucket))))
	decoder.DisallowUnknownFields()
	switch err := decoder.Decode(&s.saved); {
	case s.saved.Version != formatVersion:
		return fmt.Errorf("format version is %d, expected %d", s.saved.Version, formatVersion)
	case err != nil:
		return newCorruptionError(err)
	case s.saved.Checksum != "" && s.saved.Checksum != s.saved.computeChecksum():
		return newCorruptionError("the metadata does not match its checksum")
	}
	disk.Lineage = s.saved.Lineage
	disk.HardState = s.saved.HardState
	disk.Snapshot.Metadata = s.saved.Snapshot
	disk.Intact = s.saved.Intact && s.isOriginal(s.saved.FileID)
	disk.Snapshot.Data, err = s.readSnapshot(s.saved.SnapshotName)
	if err != nil {
		return err
	}
	return transaction.Bucket([]byte(entryBucket)).ForEach(func(_, value []byte) error {
		expectedIndex := disk.Snapshot.Metadata.Index + uint64(len(disk.Entries)) + 1
		var entry raftpb.Entry
		if len(value) < crc32.Size || binary.BigEndian.Uint32(value) != crc32.ChecksumIEEE(value[crc32.Size:]) ||
			entry.Unmarshal(value[crc32.Size:]) != nil || entry.Index != expectedIndex {
			return fmt.Errorf("log entry %d is missing or corrupt", expectedIndex)
		}
		disk.Entries = append(disk.Entries, entry)
		return nil
	})
}

// SaveWrite makes write durable. After an error the disk holds the state before or after write,
// and the call may be repeated.
func (s *Store) SaveWrite(write *consensus.Write) error {
	if err := s.renewStamp(); err != nil {
		return err
	}
	if err := s.commitWrite(write, s.fileID+" "+s.stamp.id); err != nil {
		return err
	}
	return s.removeEarlierStamps()
}

// SaveGenesis replaces the whole disk. The directory may be copied until the replica first starts.
func (s *Store) SaveGenesis(disk consensus.DiskState) error {
	return s.commitWrite(&consensus.Write{DiskState: disk, ClearLog: true}, "")
}

func (s *Store) commitWrite(write *consensus.Write, fileID string) (err error) {
	next := metadata{formatVersion, write.Lineage, write.Intact, write.HardState, write.Snapshot.Metadata, s.saved.SnapshotName, fileID, ""}
	if next.Lineage != s.saved.Lineage || next.Snapshot.Index != s.saved.Snapshot.Index {
		next.SnapshotName, err = s.WriteSnapshot(write.Snapshot.Data)
		if err != nil {
			return err
		}
	}
	next.Checksum = next.computeChecksum()
	encoded, err := json.Marshal(next)
	if err != nil {
		return err
	}
	writeBuckets := func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists([]byte(metadataBucket))
		if err != nil {
			return err
		}
		return errors.Join(bucket.Put([]byte(metadataBucket), encoded), writeEntries(transaction, write))
	}
	if err := recoverCorruption(func() error { return s.database.Update(writeBuckets) }); err != nil {
		return err
	}
	if s.saved.SnapshotName != next.SnapshotName {
		s.removeSnapshot(s.saved.SnapshotName)
	}
	s.saved = next
	return nil
}

func encodeIndex(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

func writeEntries(transaction *bbolt.Tx, write *consensus.Write) error {
	bucket, err := transaction.CreateBucketIfNotExists([]byte(entryBucket))
	if err != nil {
		return err
	}
	firstReplacedIndex := uint64(math.MaxUint64)
	if write.ClearLog {
		firstReplacedIndex = 0
	} else if len(write.Entries) > 0 {
		firstReplacedIndex = write.Entries[0].Index
	}
	err = errors.Join(deleteEntries(bucket, 0, write.Snapshot.Metadata.Index), deleteEntries(bucket, firstReplacedIndex, math.MaxUint64))
	if err != nil {
		return err
	}
	for _, entry := range write.Entries {
		encoded, err := entry.Marshal()
		if err == nil {
			err = bucket.Put(encodeIndex(entry.Index), append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)), encoded...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func deleteEntries(bucket *bbolt.Bucket, firstIndex, lastIndex uint64) (err error) {
	var keys [][]byte
	cursor := bucket.Cursor()
	for key, _ := cursor.Seek(encodeIndex(firstIndex)); key != nil && binary.BigEndian.Uint64(key) <= lastIndex; key, _ = cursor.Next() {
		keys = append(keys, bytes.Clone(key))
	}
	for _, key := range keys {
		err = errors.Join(err, bucket.Delete(key))
	}
	return err
}
