package api

import "pathseal.example/pathseal/internal/model"

// Paths of the repository's API.
const (
	PathNotification = "/rrdp/notification.xml" // GET the RRDP notification file; public
	PathTrustAnchor  = "/ta.cer"                // GET the trust anchor certificate in DER; public
	PathSLURM        = "/slurm.json"            // GET the federation's key revocations as a SLURM file (RFC 8416); public
	PathPaddedSLURM  = "/slurm-padded.json"     // the same with SKIs in padded standard Base64, which StayRTR 0.5 requires
	PathPublication  = "/v1/publication"        // POST an RFC 8181 query; GET the caller's PublicationPoint
	PathUpload       = "/v1/publication/upload" // POST one batch of an Upload
	PathRouterList   = "/v1/roster"             // GET or PUT the caller's RouterList
	PathRepoStatus   = "/v1/status"             // GET RepoStatus
	PathRepoReplace  = "/v1/replicas/replace"   // POST ReplicaReplacement
)

// Query parameters of PathPublication.
const (
	ParameterUpload    = "upload"     // POST: the ID of an Upload whose objects the query also publishes
	ParameterKnownROAs = "known_roas" // GET: a hash of the ROAs that the caller already has
)

// HeaderPosition is the response header that holds, in JSON, the Position of an acknowledged publication.
const HeaderPosition = "Pathseal-Position"

// PublicationPoint is a quorum-confirmed read of one CA's objects, keyed by rsync URI.
type PublicationPoint struct {
	Position model.Position    `json:"position"`
	Objects  map[string][]byte `json:"objects"`
	// OmitsROAs means that Objects lacks the ROAs, because they match ParameterKnownROAs.
	OmitsROAs bool `json:"omits_roas,omitempty"`
	// Certificates holds the unrevoked DER certificates that the trust anchor publishes for the CA.
	Certificates [][]byte `json:"certificates,omitempty"`
	// Record is the content of the CA's MemberRecord.
	Record []byte `json:"record,omitempty"`
	// Removal is what the trust anchor has announced for the CA.
	Removal PrefixRemoval `json:"removal,omitzero"`
}

// Upload holds ROAs, keyed by rsync URI, that are replicated but not yet published.
type Upload struct {
	ID      uint64            `json:"id"`
	Objects map[string][]byte `json:"objects"`
}

// RouterList lists one member's signing routers. A PUT must state the Version that it replaces.
type RouterList struct {
	Version uint64           `json:"version"`
	Routers []EnrolledRouter `json:"routers"`
}

// ReplicaReplacement retires the replica OldName and admits NewName with the same Raft ID.
type ReplicaReplacement struct {
	OldName string `json:"old_name"`
	NewName string `json:"new_name"`
}

// RepoStatus is the local state of one replica.
type RepoStatus struct {
	Name string `json:"name"`
	// Phase is waiting, catching_up, cold_start or serving; stopped if read from a data directory.
	Phase string `json:"phase"`
	// Reason says why the replica is not serving.
	Reason string `json:"reason,omitempty"`
	// NeedsRecovery is true if only "repo recover" can restore service.
	NeedsRecovery bool `json:"needs_recovery,omitempty"`
	// IsReplacing is true while the replica handles a "repo replace".
	IsReplacing bool `json:"is_replacing,omitempty"`
	// Leader is the leader's name, or empty if the replica knows none.
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	model.Position
	SessionID    string `json:"session_id"`
	Term         uint64 `json:"term"`
	LastLogTerm  uint64 `json:"last_log_term"`
	LastLogIndex uint64 `json:"last_log_index"`
	MemberCount  int    `json:"member_count"`
	RouterCount  int    `json:"router_count"`
	ObjectCount  int    `json:"object_count"`
	// FormatVersion is that of the replicated state. MaxFormatVersion is the highest that the replica can read.
	FormatVersion    byte `json:"format_version"`
	MaxFormatVersion byte `json:"max_format_version"`
}
