package consensus

// Reason is why a cold start cannot begin.
type Reason uint8

// The reasons. Each comment describes Blocker.Replicas.
const (
	ReasonNone              Reason = iota
	ReasonNoReply                  // they have not answered
	ReasonForeignRepository        // they hold the result of another init
	ReasonNotInitialized           // every disk is blank
	ReasonEarlierEpochRuns         // they take part in an earlier epoch
	ReasonQuorumRuns               // they are serving, so a barrier is on its way
	ReasonMajorityLost             // their disks are blank or copied
	ReasonLongerLog                // they hold entries that the recovered epoch lacks
	ReasonAbsent                   // this replica is excluded from the epoch's first start
	ReasonResized                  // this replica's disk is that of another number of replicas
)

// Blocker is a Reason and the replicas that it concerns.
type Blocker struct {
	Reason   Reason
	Replicas ReplicaSet
}

type coldStartPlan struct {
	lineage    Lineage
	term       uint64
	longestLog LogPosition
}

// isFirstStart reports whether the epoch has acknowledged nothing, so that no disk can have lost any of its writes.
func (p coldStartPlan) isFirstStart() bool { return p.longestLog.Index == genesisIndex }

// GetLastWrite returns the latest entry, of any epoch, whose effect the replica holds.
func (s Status) GetLastWrite() LogPosition {
	switch s.LastLog.Index {
	case 0:
		return LogPosition{}
	case genesisIndex:
		return s.Lineage.Origin
	default:
		return s.LastLog
	}
}

// planColdStart decides from one round of replies whether replica selfID may join Raft without
// a leader, and with which term and lower bound on a candidate's log.
func planColdStart(selfID uint64, replies []pollReply) (plan coldStartPlan, blocker Blocker) {
	for _, reply := range replies {
		if reply.Lineage.compareEpoch(plan.lineage) > 0 {
			plan.lineage, plan.longestLog = reply.Lineage, LogPosition{}
		}
		if reply.Lineage == plan.lineage && reply.LastLog.Compare(plan.longestLog) > 0 {
			plan.longestLog = reply.LastLog
		}
		plan.term = max(plan.term, reply.Term) // The disk of an earlier epoch may record a vote in this one.
	}
	isFirstStart := plan.isFirstStart()
	isAbsent := func(id uint64) bool { return isFirstStart && plan.lineage.Absent.Contains(id) }
	majority := len(replies)/2 + 1
	for _, check := range []struct {
		reason   Reason
		minCount int
		matches  func(id uint64, reply *pollReply) bool
	}{
		{ReasonNoReply, 1, func(id uint64, reply *pollReply) bool { return reply.incarnation == 0 && !isAbsent(id) }},
		{ReasonForeignRepository, 1, func(_ uint64, reply *pollReply) bool { return reply.Lineage.isForeignTo(plan.lineage) }},
		{ReasonNotInitialized, len(replies), func(_ uint64, reply *pollReply) bool { return reply.Lineage.Epoch == 0 }},
		{ReasonAbsent, 1, func(id uint64, _ *pollReply) bool { return id == selfID && isAbsent(id) }},
		{ReasonEarlierEpochRuns, 1, func(id uint64, reply *pollReply) bool {
			return reply.Lineage != plan.lineage && reply.Phase != PhaseWaiting && !isAbsent(id)
		}},
		{ReasonQuorumRuns, majority, func(_ uint64, reply *pollReply) bool { return reply.Phase == PhaseServing }},
		{ReasonLongerLog, 1, func(_ uint64, reply *pollReply) bool {
			return isFirstStart && reply.GetLastWrite().Compare(plan.lineage.Origin) > 0
		}},
		{ReasonMajorityLost, majority, func(_ uint64, reply *pollReply) bool {
			return !isFirstStart && (reply.Lineage != plan.lineage || !reply.Intact || plan.longestLog.Index == 0)
		}},
	} {
		blocker := Blocker{Reason: check.reason}
		count := 0
		for index := range replies {
			if id := uint64(index) + 1; check.matches(id, &replies[index]) {
				blocker.Replicas |= 1 << id
				count++
			}
		}
		if count >= check.minCount {
			return plan, blocker
		}
	}
	return plan, Blocker{}
}
