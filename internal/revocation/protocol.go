package revocation

import (
	"time"

	"pathseal.example/pathseal/internal/model"
)

// A replica's endpoints. None needs a leader.
const (
	// PathRequest takes a SignedRequest by POST, and returns a Receipt.
	PathRequest = "/v1/revocations/request"
	// PathRecords returns a Page by GET, and takes a Batch by POST.
	PathRecords = "/v1/revocations"
	// PathBatch takes a BatchRequest by POST, and returns a Batch.
	PathBatch = "/v1/revocations/batch"
)

// Parameters of a GET of PathRecords.
const (
	// ParameterCursor can be repeated. The page starts at the longest one that is of the replica's log.
	ParameterCursor = "cursor"
	// ParameterWait is the duration of a long-poll.
	ParameterWait = "wait"
	// ParameterSigned lets the replica set Page.Batches and Page.IsDeferred.
	ParameterSigned = "signed"
)

// Request asks for the emergency revocation of a key of the caller's network, or of any key if the caller is the federation's.
type Request struct {
	SKI model.SKI `json:"ski"`
	// Actor and RequestedAt let a CA pass on an operator's request. They default to the caller and the present.
	Actor       string    `json:"actor,omitempty"`
	RequestedAt time.Time `json:"requested_at,omitzero"`
	Reason      string    `json:"reason,omitempty"`
	SuspectedAt time.Time `json:"suspected_at,omitzero"`
	// AgeSeconds is how long the sender has searched for the replicas. It stands in for a zero SuspectedAt.
	AgeSeconds float64 `json:"age_seconds,omitempty"`
}

// Signature holds the results of identity.Credentials.Sign.
type Signature struct {
	Value []byte   `json:"value"`
	Chain [][]byte `json:"chain"`
}

// SignedRequest lets every replica check for itself who has made a Request.
type SignedRequest struct {
	// Content is the Request in JSON.
	Content   []byte    `json:"content"`
	Signature Signature `json:"signature"`
}

// GetSignedBytes returns the message that Signature covers.
func (r *SignedRequest) GetSignedBytes() []byte {
	return append([]byte("pathseal revocation request v1"), r.Content...)
}

// Receipt says that a majority of the replicas has fsynced the record of a Request.
type Receipt struct {
	model.KeyID
	Member    uint32    `json:"member"`
	Router    string    `json:"router,omitempty"`
	RevokedAt time.Time `json:"revoked_at"`
	ExpiresAt time.Time `json:"expires_at"`
	// IsInLedger is false while the repository has no leader. The key's CA then learns of the revocation only later.
	IsInLedger bool `json:"in_ledger"`
}

// MaxBatchRecordCount limits the keys of a BatchRequest.
const MaxBatchRecordCount = 1024

// BatchRequest asks a replica for the records of Keys in a Batch, which omits those that no other replica has.
type BatchRequest struct {
	Keys []model.KeyID `json:"keys"`
	// IsRetry means that the other replicas need not wait for the records to reach them.
	IsRetry bool `json:"retry,omitempty"`
}

// Batch is records with the signatures of replicas that have them. It is the only form in which a node takes records from
// a replica, and it lets any holder return them to a repository that has lost them.
type Batch struct {
	// Records is the input of ParseRecords.
	Records    []byte      `json:"records,omitempty"`
	Signatures []Signature `json:"signatures,omitempty"`
}

// GetSignedBytes returns the message that each of Signatures covers.
func (b *Batch) GetSignedBytes() []byte {
	return append([]byte("pathseal revocations v1"), b.Records...)
}

// Page is a part of one replica's log.
type Page struct {
	// Records is the input of ParseRecords. It is one replica's claim, so it only tells the reader which Batch to request.
	Records []byte `json:"records,omitempty"`
	// Batches has the records of the part that Records lacks.
	Batches []Batch `json:"batches,omitempty"`
	// IsDeferred ends a long-poll without its many records, which the reader's other requests have mostly fetched. It must ask again.
	IsDeferred bool `json:"deferred,omitempty"`
	// Replica names the log, and Start and Next delimit the part.
	Replica string `json:"replica"`
	Start   Cursor `json:"start"`
	Next    Cursor `json:"next"`
	HasMore bool   `json:"has_more,omitempty"`
	// IsIntact tells another replica that this one has every record that it has acknowledged. Earlier releases omit it.
	IsIntact bool `json:"intact,omitempty"`
	// Position is the replica's, or zero if it has no leader and so may be cut off from the others.
	Position model.Position `json:"position,omitzero"`
	// Time is the repository's, on which the times of records count.
	Time time.Time `json:"time"`
}
