package report

import (
	"encoding/binary"
	"fmt"
	"math"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// packedReport.IndexedAnswers has one uvarint for each probe of a list that both sides have: 0 for no answer,
// and otherwise the route count above these flags.
const (
	indexedPresentBit   = 1 << 0
	indexedQuiescentBit = 1 << 1
	indexedCountShift   = 2
)

// answerIndexer packs reports against one list of probes.
type answerIndexer struct {
	indexes map[waveID]int
	values  []uint64
}

func newAnswerIndexer(probes []api.Probe) *answerIndexer {
	indexer := &answerIndexer{indexes: make(map[waveID]int, len(probes)), values: make([]uint64, len(probes))}
	for index, probe := range probes {
		indexer.indexes[getProbeID(probe)] = index
	}
	return indexer
}

// packReport leaves the answers to other probes in PackedAnswers.
func (x *answerIndexer) packReport(report api.RouterReport) packedReport {
	clear(x.values)
	var others []api.ProbeAnswer
	for _, answer := range report.Answers {
		index, isListed := x.indexes[getAnswerID(&answer)]
		if !isListed {
			others = append(others, answer)
			continue
		}
		x.values[index] = uint64(getAnswerValue(&answer).routeCount)<<indexedCountShift | indexedPresentBit
		if answer.Quiescent {
			x.values[index] |= indexedQuiescentBit
		}
	}
	report.Answers = others
	packed := packReport(report)
	for _, value := range x.values {
		packed.IndexedAnswers = binary.AppendUvarint(packed.IndexedAnswers, value)
	}
	return packed
}

// unpackIndexedReport returns a report with normalized answers. probes is empty for a report without IndexedAnswers.
func unpackIndexedReport(packed packedReport, probes []api.Probe) (api.RouterReport, error) {
	report, err := unpackReport(packed)
	if err != nil {
		return report, err
	}
	data := packed.IndexedAnswers
	answers := make([]api.ProbeAnswer, 0, min(len(probes), len(data)))
	for index, probe := range probes {
		value, length := binary.Uvarint(data)
		if length <= 0 || value>>indexedCountShift > math.MaxInt32 {
			return report, fmt.Errorf("indexed_answers has no valid value for probe %d of %d", index+1, len(probes))
		}
		data = data[length:]
		if value&indexedPresentBit != 0 {
			answers = append(answers, api.ProbeAnswer{
				Key: model.KeyID{ASN: probe.Key.ASN}, Wave: probe.Wave,
				RouteCount: int(value >> indexedCountShift), Quiescent: value&indexedQuiescentBit != 0,
			})
		}
	}
	if len(data) > 0 {
		return report, fmt.Errorf("indexed_answers has more than the expected %d values", len(probes))
	}
	if len(report.Answers) > 0 {
		answers = sortedset.Union(answers, normalizeAnswers(report.Answers), compareAnswers)
	}
	report.Answers = answers
	return report, checkReportSize(report)
}
