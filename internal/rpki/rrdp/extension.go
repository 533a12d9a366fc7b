package rrdp

import (
	"net/url"
	"strconv"
	"time"

	"pathseal.example/pathseal/internal/model"
)

// The extension's endpoints. Both take a Cursor as the URL query.
const (
	// PathUpdate returns, after a quorum-confirmed read, one delta from the cursor to the current
	// serial, or the snapshot if the replica's history does not contain the cursor.
	PathUpdate = "/rrdp/update.xml"
	// PathWait returns the replica's model.Position once it is after the cursor, which needs no quorum, or after the
	// duration in the parameter "timeout".
	PathWait = "/rrdp/wait"
)

// Response headers of PathUpdate.
const (
	// HeaderAttestation holds an model.Attestation in JSON.
	HeaderAttestation = "Pathseal-Attestation"
	// HeaderHistoryHash holds the Cursor.HistoryHash of the attested position.
	HeaderHistoryHash = "Pathseal-History-Hash"
	// HeaderReplicaCount holds the number of the repository's replicas.
	HeaderReplicaCount = "Pathseal-Replica-Count"
	// HeaderSuccessorReplica occurs once for each replica that has replaced another, and holds its name.
	HeaderSuccessorReplica = "Pathseal-Successor-Replica"
	// HeaderRevocationCursor holds the end of the replica's revocation log, which has every revocation of the attested position.
	HeaderRevocationCursor = "Pathseal-Revocation-Cursor"
	// HeaderReadAge, if present, says how long before the response a quorum confirmed the read. See ParameterRecent.
	HeaderReadAge = "Pathseal-Read-Age"
	// HeaderNoticesLength, if present, is the length of the ledger.Notices in JSON that precede the document.
	HeaderNoticesLength = "Pathseal-Notices-Length"
)

// ParameterEndedOrigins, in a query of PathUpdate, is the Version of the client's ledger.Notices. The response has the
// notices, with only EndedManifests, if theirs is another, or if it is a snapshot. Without the parameter it never has them.
const ParameterEndedOrigins = "ended_origins"

// ParameterRecent, in a query of PathUpdate, lets a replica that is past the cursor rely on its last quorum-confirmed read.
const ParameterRecent = "recent"

// ParameterCompact, in a query of PathUpdate, lets the replica send a CompactDelta.
const ParameterCompact = "compact"

// ParameterNotices is ParameterEndedOrigins for a cache of release 0.3.0, which gets every list.
const ParameterNotices = "notices"

// MaxWait is the longest duration of a long-poll.
const MaxWait = 20 * time.Second

// Cursor identifies the repository state that a client holds.
type Cursor struct {
	Position model.Position
	// HistoryHash covers the session and every delta up to Position, so it reveals a mutated delta.
	HistoryHash string
}

// EncodeQuery returns the cursor as a URL query.
func (c Cursor) EncodeQuery() string {
	return url.Values{
		"epoch":   {strconv.FormatUint(c.Position.Epoch, 10)},
		"serial":  {strconv.FormatUint(c.Position.Serial, 10)},
		"history": {c.HistoryHash},
	}.Encode()
}

// ParseCursor decodes a URL query. A malformed one yields the zero Cursor, which selects the snapshot.
func ParseCursor(query url.Values) Cursor {
	epoch, epochErr := strconv.ParseUint(query.Get("epoch"), 10, 64)
	serial, serialErr := strconv.ParseUint(query.Get("serial"), 10, 64)
	if epochErr != nil || serialErr != nil {
		return Cursor{}
	}
	return Cursor{model.Position{Epoch: epoch, Serial: serial}, query.Get("history")}
}
