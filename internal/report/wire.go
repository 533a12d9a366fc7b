package report

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	pathSubmit = "/v1/reports/submit"
	pathProbes = "/v1/reports/probes"
	pathGates  = "/v1/reports/gates"
	pathSurvey = "/v1/reports/survey"
)

// Paths lists the paths that Server.Serve answers. All take POST.
var Paths = []string{pathSubmit, pathProbes, pathGates, pathSurvey}

const (
	// maxMessageBytes bounds every request and response body.
	maxMessageBytes = 8 << 20
	// maxWait bounds a long-poll.
	maxWait = 30 * time.Second
	// maxPause bounds the pause between two exchanges of a cache.
	maxPause = time.Second
	// MaxGateCount bounds the gates of one GateRequest.
	MaxGateCount        = 2048
	maxRouterNameLength = 255

	// Probes and answers are packed, because with every key rolling at once there are
	// as many answers as routers squared.
	packedAnswerSize = 16
	packedProbeSize  = 41
	quiescentBit     = 1 << 31
)

// probeVersion identifies a list of probes. Generation is random for each aggregator.
type probeVersion struct {
	Generation uint64 `json:"generation"`
	Number     uint64 `json:"number"`
}

// cacheRequest is the body of pathSubmit and pathProbes.
type cacheRequest struct {
	Known   probeVersion   `json:"known"`
	Reports []packedReport `json:"reports,omitempty"`
	Wait    time.Duration  `json:"wait_ns,omitempty"`
	// IndexedReports refer to the drain probes of Known. A leader of release 0.2 ignores them, as it does AcceptsDifference.
	IndexedReports    []packedReport `json:"indexed_reports,omitempty"`
	AcceptsDifference bool           `json:"accepts_difference,omitempty"`
	// Pause is the first part of Wait, in which only an emergency ends the long-poll.
	Pause time.Duration `json:"pause_ns,omitempty"`
	// HasPush and StandardClients belong to pathSubmit, which is also the cache's heartbeat. See ForwarderOptions.
	HasPush         bool         `json:"push,omitempty"`
	StandardClients []netip.Addr `json:"standard_clients,omitempty"`
}

// probeResponse answers a cacheRequest. PackedProbes is omitted if Version is the known one.
type probeResponse struct {
	Version      probeVersion `json:"version"`
	PackedProbes []byte       `json:"packed_probes,omitempty"`
	// IsDifference means that PackedProbes are added to, and PackedRemovedProbes removed from, those of cacheRequest.Known.
	IsDifference        bool   `json:"is_difference,omitempty"`
	PackedRemovedProbes []byte `json:"packed_removed_probes,omitempty"`
	// AcceptsIndexedReports applies to Version. HasIndexedReports confirms that the leader has decoded those of the request.
	AcceptsIndexedReports bool `json:"accepts_indexed_reports,omitempty"`
	HasIndexedReports     bool `json:"has_indexed_reports,omitempty"`
	// PackedCountProbes is separate, because a cache of release 0.2 would take these for drain probes.
	PackedCountProbes []byte `json:"packed_count_probes,omitempty"`
	// FallbackKeys lists, sorted, the keys of the probes without api.Probe.KeepsSignatures. With a leader or cache of an earlier
	// release, every probe has that flag: the router's RTR client sets it for a cache of release 0.2.
	FallbackKeys []model.KeyID `json:"fallback_keys,omitempty"`
	// AwaitedPositions lists, sorted, the positions that emergencies wait for in every view.
	AwaitedPositions []model.Position `json:"purge_positions,omitempty"`
	// HasPaused confirms cacheRequest.Pause, which a leader of release 0.2 ignores.
	HasPaused bool `json:"has_paused,omitempty"`
}

// listAllProbes returns what routers receive. drainProbes is the result of decodeProbes.
func (r probeResponse) listAllProbes(drainProbes []api.Probe) ([]api.Probe, error) {
	probes := slices.Clone(drainProbes)
	for index := range probes {
		_, allowsFallback := slices.BinarySearchFunc(r.FallbackKeys, probes[index].Key, model.KeyID.Compare)
		probes[index].KeepsSignatures = !allowsFallback
	}
	countProbes, err := unpackProbes(r.PackedCountProbes)
	for _, probe := range countProbes {
		probe.CountOnly = true
		probes = append(probes, probe)
	}
	return probes, err
}

type packedReport struct {
	api.RouterReport
	PackedAnswers []byte `json:"packed_answers,omitempty"`
	// IndexedAnswers is set only in cacheRequest.IndexedReports.
	IndexedAnswers []byte `json:"indexed_answers,omitempty"`
	// Age is the time since the cache received the report.
	Age time.Duration `json:"age_ns,omitempty"`
}

// GateRequest lists every gate that a CA waits for. Its probes replace that CA's earlier ones.
type GateRequest struct {
	// Incarnation and Sequence order the requests of one CA process.
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
	// Epoch is the repository epoch that the CA knows. Any other epoch is answered at once.
	Epoch          uint64          `json:"epoch"`
	Gates          []api.GateQuery `json:"gates,omitempty"`
	SilenceTimeout time.Duration   `json:"silence_timeout_ns"`
	// Wait is how long the server may delay its response while every gate has a holdout.
	Wait time.Duration `json:"wait_ns,omitempty"`
	// ExternalRouters lists those of the CA's network. It is nil from a CA of release 0.2.
	ExternalRouters []ExternalRouter `json:"external_routers,omitzero"`
	// Silence repeats that of the previous response. Client sets it.
	Silence silenceSummary `json:"silence,omitzero"`
}

// GateResponse holds the repository's epoch and the evidence for each gate of a GateRequest.
type GateResponse struct {
	Epoch    uint64             `json:"epoch"`
	Evidence []api.GateEvidence `json:"evidence,omitempty"`
	Silence  silenceSummary     `json:"silence,omitzero"`
	// Disconnected names those of the request's ExternalRouters that have no RTR session.
	Disconnected []api.Holdout `json:"disconnected,omitempty"`
	// ProbeCount counts the drain probes of the federation. A leader of release 0.2 does not state it.
	ProbeCount int `json:"probe_count,omitempty"`
}

func (r *GateRequest) validateGates(caller requester) error {
	if len(r.Gates) > MaxGateCount {
		return fmt.Errorf("request has %d gates; the limit is %d", len(r.Gates), MaxGateCount)
	}
	if count := len(r.Silence.Routers); count > maxSilentRouterCount {
		return fmt.Errorf("request lists %d silent routers; the limit is %d", count, maxSilentRouterCount)
	}
	if count := len(r.ExternalRouters); count > MaxRoutersPerNetwork {
		return fmt.Errorf("request lists %d external routers; the limit is %d", count, MaxRoutersPerNetwork)
	}
	if slices.ContainsFunc(r.ExternalRouters, func(router ExternalRouter) bool { return identity.ValidateName(router.Name) != nil }) {
		return errors.New("an external router's name is not a valid router name")
	}
	for _, gate := range r.Gates {
		if gate.Probe.Wave != 0 && !caller.holdsASN(gate.Probe.Key.ASN) {
			return fmt.Errorf("AS%d may not probe a key of AS%d", caller.asn, gate.Probe.Key.ASN)
		}
	}
	return nil
}

// packReport leaves out the SKIs of answers: (ASN, wave) identifies a probe.
func packReport(report api.RouterReport) packedReport {
	packed := make([]byte, 0, packedAnswerSize*len(report.Answers))
	for _, answer := range report.Answers {
		value := uint32(min(uint(answer.RouteCount), math.MaxInt32))
		if answer.Quiescent {
			value |= quiescentBit
		}
		packed = binary.BigEndian.AppendUint64(packed, answer.Wave)
		packed = binary.BigEndian.AppendUint32(packed, answer.Key.ASN)
		packed = binary.BigEndian.AppendUint32(packed, value)
	}
	report.Answers = nil
	return packedReport{RouterReport: report, PackedAnswers: packed}
}

func unpackReport(packed packedReport) (api.RouterReport, error) {
	report, data := packed.RouterReport, packed.PackedAnswers
	count, err := countRecords("packed_answers", data, packedAnswerSize)
	if err != nil {
		return api.RouterReport{}, err
	}
	report.Answers = make([]api.ProbeAnswer, count)
	for index := range report.Answers {
		record := data[index*packedAnswerSize:]
		value := binary.BigEndian.Uint32(record[12:])
		report.Answers[index] = api.ProbeAnswer{
			Wave:       binary.BigEndian.Uint64(record),
			Key:        model.KeyID{ASN: binary.BigEndian.Uint32(record[8:])},
			RouteCount: int(value &^ quiescentBit),
			Quiescent:  value&quiescentBit != 0,
		}
	}
	return report, checkReportSize(report)
}

func checkReportSize(report api.RouterReport) error {
	if len(report.Router) > maxRouterNameLength {
		return fmt.Errorf("router name has %d bytes; the limit is %d", len(report.Router), maxRouterNameLength)
	}
	if count := max(len(report.Answers), len(report.DegradedASNs)); count > MaxProbeCount {
		return fmt.Errorf("report of router %q has a list of %d entries; the limit is %d", report.Router, count, MaxProbeCount)
	}
	if report.Details != nil && !areDetailsWithinLimits(report.Details) {
		return fmt.Errorf("report of router %q has details with a negative value, over %d peers, over %d stalled peers or a name above %d bytes",
			report.Router, api.MaxReportedPeerCount, api.MaxStalledPeerCount, api.MaxReportedPeerNameLength)
	}
	return nil
}

func areDetailsWithinLimits(details *api.RouterDetails) bool {
	longestName := max(len(details.NoFallback), len(details.NoFallbackPeer), len(details.SlowestPeer))
	for _, stalled := range details.StalledPeers {
		longestName = max(longestName, len(stalled.Peer))
	}
	return longestName <= api.MaxReportedPeerNameLength && len(details.StalledPeers) <= api.MaxStalledPeerCount &&
		min(details.RoutesPerSecond, details.QueuedCount) >= 0 && details.HoldTime >= 0 && len(details.PeerIDs) <= api.MaxReportedPeerCount
}

func packProbes(probes []api.Probe) []byte {
	packed := make([]byte, 0, packedProbeSize*len(probes))
	for _, probe := range probes {
		packed = binary.BigEndian.AppendUint64(packed, probe.Wave)
		packed = binary.BigEndian.AppendUint64(packed, probe.PreviousWave)
		packed = binary.BigEndian.AppendUint32(packed, probe.Key.ASN)
		packed = append(append(packed, probe.Key.SKI[:]...), encodeEmergency(probe))
	}
	return packed
}

func encodeEmergency(probe api.Probe) byte {
	if probe.Emergency {
		return 1
	}
	return 0
}

func unpackProbes(data []byte) ([]api.Probe, error) {
	count, err := countRecords("packed_probes", data, packedProbeSize)
	if err != nil {
		return nil, err
	}
	probes := make([]api.Probe, count)
	for index := range probes {
		record := data[index*packedProbeSize:]
		if record[40] > 1 {
			return nil, fmt.Errorf("packed_probes has the emergency flag %d, expected 0 or 1", record[40])
		}
		probes[index] = api.Probe{
			Wave:         binary.BigEndian.Uint64(record),
			PreviousWave: binary.BigEndian.Uint64(record[8:]),
			Key:          model.KeyID{ASN: binary.BigEndian.Uint32(record[16:]), SKI: model.SKI(record[20:])},
			Emergency:    record[40] != 0,
		}
	}
	return probes, nil
}

func countRecords(field string, data []byte, recordSize int) (int, error) {
	if len(data)%recordSize != 0 || len(data) > MaxProbeCount*recordSize {
		return 0, fmt.Errorf("%s has %d bytes, expected at most %d records of %d bytes", field, len(data), MaxProbeCount, recordSize)
	}
	return len(data) / recordSize, nil
}

// computeSizeBound returns an upper bound of the report's size in JSON.
func (r packedReport) computeSizeBound() int {
	size := 320 + 6*len(r.Router) + 11*len(r.DegradedASNs) + 2*len(r.PackedAnswers) + 2*len(r.IndexedAnswers)
	if r.Details != nil {
		size += (3 + len(r.Details.StalledPeers)) * (100 + 6*api.MaxReportedPeerNameLength)
	}
	return size
}
