package audit

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/audit/checker"
)

// encodedPartition is a router's changes in one partition of the prefix classes.
type encodedPartition struct {
	Index int
	Data  []byte
}

func encodePartitions(changes checker.Bursts) (partitions []encodedPartition) {
	for index, bursts := range changes.IteratePartitions {
		partitions = append(partitions, encodedPartition{index, bursts.Encode()})
	}
	return partitions
}

func decodePartitions(partitions []encodedPartition) (changes checker.Bursts, err error) {
	for _, partition := range partitions {
		if changes, err = changes.AppendDecoded(partition.Data); err != nil {
			return nil, err
		}
	}
	return changes, nil
}

// changeStore keeps the changes of all routers in a temporary file, so that the coordinator
// holds only one partition per core in memory. It is safe for concurrent use.
type changeStore struct {
	file *os.File

	mutex sync.Mutex
	size  int64
	// extents is indexed by partition, and then by router name.
	extents []map[string]extent
	// activities holds each routerScan.Activity, by router name.
	activities map[string]extent
}

type extent struct{ offset, size int64 }

func newChangeStore() (*changeStore, error) {
	file, err := os.CreateTemp("", "pathseal-audit-")
	if err != nil {
		return nil, fmt.Errorf("create the audit's temporary file: %w", err)
	}
	return &changeStore{file: file, activities: map[string]extent{}}, os.Remove(file.Name())
}

func (s *changeStore) closeFile() { _ = s.file.Close() }

// writeScan adds the parts of scan that are set.
func (s *changeStore) writeScan(scan routerScan) error {
	data := slices.Clone(scan.Activity)
	s.mutex.Lock()
	offset := s.size
	if len(data) > 0 {
		s.activities[scan.Router] = extent{offset, int64(len(data))}
		s.size += int64(len(data))
	}
	for _, partition := range scan.Changes {
		for len(s.extents) <= partition.Index {
			s.extents = append(s.extents, map[string]extent{})
		}
		s.extents[partition.Index][scan.Router] = extent{s.size, int64(len(partition.Data))}
		s.size += int64(len(partition.Data))
		data = append(data, partition.Data...)
	}
	s.mutex.Unlock()
	_, err := s.file.WriteAt(data, offset)
	return err
}

func (s *changeStore) readExtent(e extent) ([]byte, error) {
	data := make([]byte, e.size)
	_, err := s.file.ReadAt(data, e.offset)
	return data, err
}

// readRouter is a changeSource. It must not run during a write.
func (s *changeStore) readRouter(router string) (scan routerScan, err error) {
	scan.Router = router
	scan.Activity, err = s.readExtent(s.activities[router])
	for index, extents := range s.extents {
		if e, exists := extents[router]; exists && err == nil {
			partition := encodedPartition{Index: index}
			partition.Data, err = s.readExtent(e)
			scan.Changes = append(scan.Changes, partition)
		}
	}
	return scan, err
}

// takePartition removes a partition from the store, and returns its changes by router name.
func (s *changeStore) takePartition(index int) (map[string]checker.Bursts, error) {
	var extents map[string]extent
	s.mutex.Lock()
	if index < len(s.extents) {
		extents, s.extents[index] = s.extents[index], map[string]extent{}
	}
	s.mutex.Unlock()
	changes := make(map[string]checker.Bursts, len(extents))
	for router, e := range extents {
		data, err := s.readExtent(e)
		if err == nil {
			changes[router], err = checker.Bursts(nil).AppendDecoded(data)
		}
		if err != nil {
			return nil, fmt.Errorf("read the changes of router %s: %w", router, err)
		}
	}
	return changes, nil
}

// replacePartitions replaces each of the first partitionCount partitions with the result of transform, on all cores.
func (s *changeStore) replacePartitions(
	ctx context.Context, partitionCount int, transform func(int, map[string]checker.Bursts) map[string]checker.Bursts,
) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < partitionCount && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			changes, err := s.takePartition(index)
			if err != nil {
				return err
			}
			for router, bursts := range transform(index, changes) {
				if err := s.writeScan(routerScan{Router: router, Changes: []encodedPartition{{index, bursts.Encode()}}}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
