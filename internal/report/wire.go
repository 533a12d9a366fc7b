package report

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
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
	pathCaches = "/v1/reports/caches"
)

// Paths lists the paths that Server.Serve answers. All take POST.
var Paths = []string{pathSubmit, pathProbes, pathGates, pathSurvey, pathCaches}

// NeedsCancellation reports whether a request for one of Paths must end with its caller. A survey probes routers while it runs.
func NeedsCancellation(path string) bool { return path == pathSurvey }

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

	packedAnswerSize     = 16
	packedProbeSize      = 41
	addressedProbeSize   = packedProbeSize + 16
	packedAssignmentSize = 16
	quiescentBit         = 1 << 31
)

// Bits of a packed probe's last byte.
const (
	emergencyBit = 1 << iota
	countOnlyBit
	keepsSignaturesBit
	probeBitLimit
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
	// SummarizedReports refer to the probes of Known. A leader of release 0.3 ignores them, as it does the next two fields.
	SummarizedReports []packedReport `json:"summarized_reports,omitempty"`
	AcceptsIslands    bool           `json:"accepts_islands,omitempty"`
	// AssignmentDigest is that of the islandProbes of Known, or 0 to ask for the whole list.
	AssignmentDigest uint64 `json:"assignment_digest,omitempty"`
	// Pause is the first part of Wait, in which only an emergency ends the long-poll.
	Pause time.Duration `json:"pause_ns,omitempty"`
	// HasPush, StandardClients and Address belong to pathSubmit, which is also the cache's heartbeat. See ForwarderOptions.
	HasPush         bool         `json:"push,omitempty"`
	StandardClients []netip.Addr `json:"standard_clients,omitempty"`
	Address         string       `json:"address,omitempty"`
}

// probeResponse answers a cacheRequest. It has only Version if the cache is up to date.
type probeResponse struct {
	Version probeVersion `json:"version"`
	// Islands answers a request with AcceptsIslands.
	Islands *islandProbes `json:"islands,omitempty"`
	federationProbes
	// AwaitedPositions lists, sorted, the positions that emergencies wait for in every view.
	AwaitedPositions []model.Position `json:"purge_positions,omitempty"`
	// IncompleteIndexes lists the cacheRequest.SummarizedReports that the leader has ignored, because it lacks their details.
	IncompleteIndexes []int `json:"incomplete_indexes,omitempty"`
	// HasPaused confirms cacheRequest.Pause to a cache of release 0.3.
	HasPaused bool `json:"has_paused,omitempty"`
}

// islandProbes holds the probes of the islands of one cache's routers.
type islandProbes struct {
	// PackedAssignment has a reporter ID and an island ID for each router. A difference omits it.
	PackedAssignment []byte `json:"packed_assignment,omitempty"`
	AssignmentDigest uint64 `json:"assignment_digest"`
	// IsDifference means that PackedProbes are added to, and PackedRemovedProbes removed from, those of cacheRequest.Known.
	IsDifference        bool   `json:"is_difference,omitempty"`
	PackedProbes        []byte `json:"packed_probes,omitempty"`
	PackedRemovedProbes []byte `json:"packed_removed_probes,omitempty"`
}

type packedReport struct {
	api.RouterReport
	PackedAnswers []byte `json:"packed_answers,omitempty"`
	// Through, PackedZeros and PackedUnanswered are set only in cacheRequest.SummarizedReports. See summarizeAnswers.
	Through          uint64 `json:"through,omitempty"`
	PackedZeros      []byte `json:"packed_zeros,omitempty"`
	PackedUnanswered []byte `json:"packed_unanswered,omitempty"`
	// DetailsDigest is computeDetailsDigest. A summarized report omits Details if this leader has had them from the cache.
	DetailsDigest uint64 `json:"details_digest,omitempty"`
	// Age is the time since the cache received the report.
	Age time.Duration `json:"age_ns,omitempty"`
	// IsDisconnected is the result of Forwarder.MarkDisconnected. A cache of release 0.3 never sets it.
	IsDisconnected bool `json:"disconnected,omitempty"`
}

// GateRequest lists every gate that a CA waits for. Its probes replace that CA's earlier ones.
type GateRequest struct {
	// Incarnation and Sequence order the requests of one CA process.
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
	// Epoch is the repository epoch that the CA knows. Any other epoch is answered at once.
	Epoch uint64          `json:"epoch"`
	Gates []api.GateQuery `json:"gates,omitempty"`
	// SilenceTimeout is for a leader of release 0.3.
	SilenceTimeout time.Duration `json:"silence_timeout_ns"`
	// Wait is how long the server may delay its response while no gate is open.
	Wait time.Duration `json:"wait_ns,omitempty"`
	// ExternalRouters lists those of the CA's network.
	ExternalRouters []ExternalRouter `json:"external_routers,omitzero"`
}

// GateResponse holds the repository's epoch and the evidence for each gate of a GateRequest.
type GateResponse struct {
	Epoch    uint64             `json:"epoch"`
	Evidence []api.GateEvidence `json:"evidence,omitempty"`
	// Clock has the leader's time, to which the deadlines of blocking routers refer.
	Clock struct {
		MeasuredAt time.Time `json:"measured_at"`
	} `json:"silence,omitzero"`
	// Disconnected names those of the request's ExternalRouters that have no RTR session.
	Disconnected []api.BlockingRouter `json:"disconnected,omitempty"`
	// ProbeCount counts the drain probes of the federation.
	ProbeCount int `json:"probe_count,omitempty"`
}

func (r *GateRequest) validateGates(caller requester) error {
	if len(r.Gates) > MaxGateCount {
		return fmt.Errorf("request has %d gates; the limit is %d", len(r.Gates), MaxGateCount)
	}
	if count := len(r.ExternalRouters); count > MaxRoutersPerNetwork {
		return fmt.Errorf("request lists %d external routers; the limit is %d", count, MaxRoutersPerNetwork)
	}
	if slices.ContainsFunc(r.ExternalRouters, func(router ExternalRouter) bool { return identity.ValidateName(router.Name) != nil }) {
		return errors.New("an external router's name is not a valid router name")
	}
	for _, gate := range r.Gates {
		if length := max(len(gate.Router), len(gate.Signer)); length > maxRouterNameLength {
			return fmt.Errorf("a gate's router name has %d bytes; the limit is %d", length, maxRouterNameLength)
		}
		if gate.Probe.ProbeRound != 0 && !caller.holdsASN(gate.Probe.Key.ASN) {
			return fmt.Errorf("AS%d may not probe a key of AS%d", caller.asn, gate.Probe.Key.ASN)
		}
	}
	return nil
}

// packReport leaves out the SKIs of answers: (ASN, probe round) identifies a probe.
func packReport(report api.RouterReport) packedReport {
	packed := packedReport{RouterReport: report}
	packed.Answers = nil
	for _, answer := range report.Answers {
		value, list := uint32(min(uint(answer.RouteCount), math.MaxInt32)), &packed.PackedAnswers
		if answer.RouteCount == unansweredRouteCount {
			value, list = 0, &packed.PackedUnanswered
		}
		if answer.Quiescent {
			value |= quiescentBit
		}
		*list = binary.BigEndian.AppendUint64(*list, answer.ProbeRound)
		*list = binary.BigEndian.AppendUint32(*list, answer.Key.ASN)
		*list = binary.BigEndian.AppendUint32(*list, value)
	}
	return packed
}

// computeDetailsDigest returns 0 only for nil.
func computeDetailsDigest(details *api.RouterDetails) uint64 {
	if details == nil {
		return 0
	}
	digest := fnv.New64a()
	_ = json.NewEncoder(digest).Encode(details) // The request that carries them reports an error.
	return digest.Sum64() | 1
}

func unpackReport(packed packedReport) (api.RouterReport, error) {
	report := packed.RouterReport
	answers, err := unpackRecords("packed_answers", packed.PackedAnswers, packedAnswerSize, unpackAnswer)
	unanswered, unansweredErr := unpackRecords("packed_unanswered", packed.PackedUnanswered, packedAnswerSize, unpackAnswer)
	for _, answer := range unanswered {
		answers = append(answers, api.ProbeAnswer{Key: answer.Key, ProbeRound: answer.ProbeRound, RouteCount: unansweredRouteCount})
	}
	report.Answers = answers
	return report, cmp.Or(err, unansweredErr, checkReportSize(report))
}

func unpackAnswer(record []byte) (api.ProbeAnswer, bool) {
	value := binary.BigEndian.Uint32(record[12:])
	return api.ProbeAnswer{
		ProbeRound: binary.BigEndian.Uint64(record),
		Key:        model.KeyID{ASN: binary.BigEndian.Uint32(record[8:])},
		RouteCount: int(value &^ quiescentBit),
		Quiescent:  value&quiescentBit != 0,
	}, true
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
	longestName := len(details.SlowestPeer)
	for _, stalled := range details.StalledPeers {
		longestName = max(longestName, len(stalled.Peer))
	}
	return longestName <= api.MaxReportedPeerNameLength && len(details.StalledPeers) <= api.MaxStalledPeerCount &&
		min(details.RoutesPerSecond, details.QueuedCount) >= 0 && details.HoldTime >= 0 && len(details.RelayFlags) <= len(details.PeerIDs) &&
		countPeers(details) <= api.MaxReportedPeerCount && len(details.TimedOutPeerIDs) <= len(details.FormerPeerIDs)
}

func countPeers(details *api.RouterDetails) int {
	return len(details.PeerIDs) + len(details.RetainedPeerIDs) + len(details.FormerPeerIDs)
}

func appendProbe(packed []byte, probe api.Probe) []byte {
	packed = binary.BigEndian.AppendUint64(packed, probe.ProbeRound)
	packed = binary.BigEndian.AppendUint64(packed, probe.PreviousProbeRound)
	packed = binary.BigEndian.AppendUint32(packed, probe.Key.ASN)
	var flags byte
	for index, isSet := range [...]bool{probe.Emergency, probe.CountOnly, probe.KeepsSignatures} {
		if isSet {
			flags |= 1 << index
		}
	}
	return append(append(packed, probe.Key.SKI[:]...), flags)
}

func unpackProbe(record []byte) (probe api.Probe, isValid bool) {
	flags := record[packedProbeSize-1]
	return api.Probe{
		ProbeRound:         binary.BigEndian.Uint64(record),
		PreviousProbeRound: binary.BigEndian.Uint64(record[8:]),
		Key:                model.KeyID{ASN: binary.BigEndian.Uint32(record[16:]), SKI: model.SKI(record[20:])},
		Emergency:          flags&emergencyBit != 0, CountOnly: flags&countOnlyBit != 0, KeepsSignatures: flags&keepsSignaturesBit != 0,
	}, flags < probeBitLimit
}

func appendAddressedProbe(packed []byte, probe addressedProbe) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(appendProbe(packed, probe.Probe), probe.number), probe.islandID)
}

func unpackAddressedProbe(record []byte) (addressedProbe, bool) {
	probe, isValid := unpackProbe(record)
	address := record[packedProbeSize:]
	return addressedProbe{probe, binary.BigEndian.Uint64(address), binary.BigEndian.Uint64(address[8:])}, isValid
}

// unpackAssignment returns a reporter ID and an island ID.
func unpackAssignment(record []byte) ([2]uint64, bool) {
	return [2]uint64{binary.BigEndian.Uint64(record), binary.BigEndian.Uint64(record[8:])}, true
}

// unpackRecords decodes the records of a field, whose number the size of the message bounds.
func unpackRecords[T any](field string, data []byte, recordSize int, unpack func([]byte) (item T, isValid bool)) ([]T, error) {
	if len(data)%recordSize != 0 {
		return nil, fmt.Errorf("%s has %d bytes, expected records of %d bytes", field, len(data), recordSize)
	}
	items := make([]T, 0, len(data)/recordSize)
	for record := range slices.Chunk(data, recordSize) {
		item, isValid := unpack(record)
		if !isValid {
			return nil, fmt.Errorf("record %d of %s has unknown flags", len(items)+1, field)
		}
		items = append(items, item)
	}
	return items, nil
}

// computeSizeBound returns an upper bound of the report's size in JSON.
func (r packedReport) computeSizeBound() int {
	size := 480 + 6*len(r.Router) + 11*len(r.DegradedASNs) + 2*(len(r.PackedAnswers)+len(r.PackedUnanswered)+len(r.PackedZeros))
	if r.Details != nil {
		size += (3+len(r.Details.StalledPeers))*(100+6*api.MaxReportedPeerNameLength) + 23*(countPeers(r.Details)+len(r.Details.TimedOutPeerIDs))
	}
	return size
}
