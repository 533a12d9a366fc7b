package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A leader's disk is slow if most of its last writeSampleCount writes took over slowWriteDuration.
	writeSampleCount  = 5
	slowWriteDuration = 500 * time.Millisecond
	// minDiskSpeedup is how many times faster a majority of the disks must be, so that equally slow ones keep their leader.
	minDiskSpeedup = 4
)

// diskSpeeds compares the replicas' disks. Every request waits for several of the leader's writes, but for no slow follower.
type diskSpeeds struct {
	// writeDurations has the latest first.
	writeDurations [writeSampleCount]time.Duration
	// peerDurations holds, by replica ID, the longest of each peer's writeDurations.
	peerDurations map[uint64]time.Duration
}

func (d *diskSpeeds) getLongestDuration() time.Duration { return slices.Max(d.writeDurations[:]) }

// ReportWriteDuration may follow each Work.Write. A leader with a slow disk then transfers its role, and returns the successor's ID.
// The result is otherwise 0.
func (n *Node) ReportWriteDuration(duration time.Duration) (successorID uint64) {
	samples := &n.disks.writeDurations
	copy(samples[1:], samples[:])
	samples[0] = duration
	median := slices.Sorted(slices.Values(samples[:]))[writeSampleCount/2]
	if median <= slowWriteDuration || !n.isLeader() || n.raft.BasicStatus().LeadTransferee != raft.None {
		return raft.None
	}
	fastCount, longestMatch := 0, uint64(0)
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		peerDuration, isServing := n.disks.peerDurations[id]
		if !isServing || peerDuration > median/minDiskSpeedup || progress.State != tracker.StateReplicate || !progress.RecentActive {
			return
		}
		if fastCount++; progress.Match > longestMatch {
			successorID, longestMatch = id, progress.Match
		}
	})
	if fastCount <= n.options.ReplicaCount/2 {
		return raft.None
	}
	n.raft.TransferLeader(successorID)
	return successorID
}

// recordPeerDisk takes the header of a KindRaft.
func (n *Node) recordPeerDisk(header *Header) {
	if header.Status.Phase == PhaseServing {
		n.disks.peerDurations[header.From] = time.Duration(header.Round)
	} else {
		delete(n.disks.peerDurations, header.From)
	}
}
