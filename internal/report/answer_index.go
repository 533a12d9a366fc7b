package report

import (
	"cmp"
	"math"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
)

// waveID identifies a probe, because a network never reuses a wave.
type waveID struct {
	wave uint64
	asn  uint32
}

func getProbeID(probe api.Probe) waveID { return waveID{probe.Wave, probe.Key.ASN} }

func getAnswerID(answer *api.ProbeAnswer) waveID { return waveID{answer.Wave, answer.Key.ASN} }

func (id waveID) compare(other waveID) int {
	if id.wave != other.wave {
		return cmp.Compare(id.wave, other.wave)
	}
	return cmp.Compare(id.asn, other.asn)
}

// normalizeAnswers sorts answers in place by waveID, and keeps one for each.
func normalizeAnswers(answers []api.ProbeAnswer) []api.ProbeAnswer {
	slices.SortFunc(answers, compareAnswers)
	return slices.CompactFunc(answers, func(x, y api.ProbeAnswer) bool { return compareAnswers(x, y) == 0 })
}

func compareAnswers(x, y api.ProbeAnswer) int { return getAnswerID(&x).compare(getAnswerID(&y)) }

// answerValue is one router's answer to one probe. The zero value means that there is none.
type answerValue struct {
	routeCount             int32
	isPresent, isQuiescent bool
}

func getAnswerValue(answer *api.ProbeAnswer) answerValue {
	return answerValue{routeCount: int32(min(uint(answer.RouteCount), math.MaxInt32)), isPresent: true, isQuiescent: answer.Quiescent}
}

func (r *routerRecord) findAnswer(probe api.Probe) answerValue {
	index, isFound := slices.BinarySearchFunc(r.report.Answers, api.ProbeAnswer{Key: probe.Key, Wave: probe.Wave}, compareAnswers)
	if !isFound {
		return answerValue{}
	}
	return getAnswerValue(&r.report.Answers[index])
}

// answerColumn holds the answers to one probe by routerRecord.requiredIndex.
type answerColumn []answerValue

// getAnswer searches the report if c is nil.
func (c answerColumn) getAnswer(record *routerRecord, probe api.Probe) answerValue {
	switch {
	case c != nil:
		return c[record.requiredIndex]
	case probe.Wave != 0:
		return record.findAnswer(probe)
	}
	return answerValue{}
}

type indexedWave struct {
	// answerCount counts the enrolled routers' answers, and probeCount the registrations.
	answerCount, probeCount int
	// column is nil while probeCount is 0, which bounds the memory by MaxProbeCount.
	column answerColumn
}

// answerIndex holds the enrolled routers' answers by probe, so that a gate reads one array and not every report.
type answerIndex map[waveID]*indexedWave

func (x answerIndex) getColumn(probe api.Probe) answerColumn {
	if entry := x[getProbeID(probe)]; entry != nil {
		return entry.column
	}
	return nil
}

func (x answerIndex) ensureWave(id waveID) *indexedWave {
	entry := x[id]
	if entry == nil {
		entry = &indexedWave{}
		x[id] = entry
	}
	return entry
}

func (x answerIndex) deleteIfUnused(id waveID, entry *indexedWave) {
	if entry.answerCount+entry.probeCount == 0 {
		delete(x, id)
	}
}

func (x answerIndex) replaceProbes(previous, next []api.Probe, required []*routerRecord) {
	for _, probe := range next {
		entry := x.ensureWave(getProbeID(probe))
		entry.probeCount++
		if entry.probeCount > 1 {
			continue
		}
		entry.column = make(answerColumn, len(required))
		for index := 0; entry.answerCount > 0 && index < len(required); index++ {
			entry.column[index] = required[index].findAnswer(probe)
		}
	}
	for _, probe := range previous {
		entry := x[getProbeID(probe)]
		entry.probeCount--
		if entry.probeCount == 0 {
			entry.column = nil
		}
		x.deleteIfUnused(getProbeID(probe), entry)
	}
}

// replaceAnswers takes two results of normalizeAnswers for the router at requiredIndex.
func (x answerIndex) replaceAnswers(requiredIndex int, previous, next []api.ProbeAnswer) {
	for len(previous)+len(next) > 0 {
		order := len(next) - len(previous)
		if len(previous) > 0 && len(next) > 0 {
			order = getAnswerID(&previous[0]).compare(getAnswerID(&next[0]))
		}
		switch {
		case order < 0:
			x.storeAnswer(getAnswerID(&previous[0]), requiredIndex, answerValue{}, -1)
		case order > 0:
			x.storeAnswer(getAnswerID(&next[0]), requiredIndex, getAnswerValue(&next[0]), 1)
		case getAnswerValue(&previous[0]) != getAnswerValue(&next[0]):
			x.storeAnswer(getAnswerID(&next[0]), requiredIndex, getAnswerValue(&next[0]), 0)
		}
		if order <= 0 {
			previous = previous[1:]
		}
		if order >= 0 {
			next = next[1:]
		}
	}
}

func (x answerIndex) storeAnswer(id waveID, requiredIndex int, value answerValue, countDelta int) {
	entry := x.ensureWave(id)
	entry.answerCount += countDelta
	if entry.column != nil {
		entry.column[requiredIndex] = value
	}
	x.deleteIfUnused(id, entry)
}
