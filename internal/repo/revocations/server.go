package revocations

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/revocation/feed"
)

// maxWait is the longest duration of a long-poll.
const maxWait = 20 * time.Second

// maxLongPollRecordCount is the number of records above which a cache's long-poll gets revocation.Page.IsDeferred.
const maxLongPollRecordCount = 64

// Peer is another replica.
type Peer struct{ Name, Address string }

// Options connects a Server to its replica.
type Options struct {
	Credentials *identity.Credentials
	Client      *httpapi.Client
	// Timeout limits the wait for a majority, and each request to a peer beyond its long-poll.
	Timeout time.Duration
	// ListPeers returns as many peers, in the same order, at each call.
	ListPeers func() []Peer
	// GetPosition returns zero while the replica has no leader.
	GetPosition func() model.Position
	GetTime     func() time.Time
	// IsIntact gives revocation.Page.IsIntact.
	IsIntact func() bool
	// GetState returns the latest state that the replica's log gives, also before the replica has rejoined.
	GetState func() *State
	// GetRetiredNames lists the replicas that have been replaced.
	GetRetiredNames func() []string
	// ImportRecords has the leader append the ListMissingEntries of records.
	ImportRecords func(ctx context.Context, records []*revocation.Record) error
	// ReportWrite receives the result of each write to the file.
	ReportWrite func(error)
}

// Server serves a Store.
type Server struct {
	*Store
	options  Options
	verifier feed.Verifier
	limits   rateLimits
	// batches maps the digest of a recent claim to a function that returns its revocation.Batch.
	batches  sync.Map
	segments segmentIndex
	// readers has one element for each peer.
	readers      []*feed.Reader
	majorityRead majorityRead
	// isReachable maps the name of a peer to whether the last readPeer has succeeded.
	isReachable sync.Map

	derivationMutex sync.Mutex
	derived         *State
}

// NewServer returns the server of store.
func NewServer(store *Store, options Options) *Server {
	verifier := feed.Verifier{
		Credentials: options.Credentials, ReplicaCount: len(options.ListPeers()) + 1, GetRetiredNames: options.GetRetiredNames,
	}
	store.getState = options.GetState
	server := &Server{Store: store, options: options, verifier: verifier}
	for range options.ListPeers() {
		server.readers = append(server.readers, feed.NewReader(options.Client, verifier, server))
	}
	return server
}

// RegisterRoutes adds the endpoints of package revocation to mux.
func (s *Server) RegisterRoutes(mux *httpapi.Mux) {
	replicas := func(_, caller identity.Identity) bool { return isReplica(caller) }
	holders := func(server, caller identity.Identity) bool {
		return httpapi.AllowAnyNetwork(identity.RoleCache)(server, caller) || isReplica(caller)
	}
	httpapi.HandleJSON(mux, "POST "+revocation.PathRequest, allowRequester, s.revokeKey)
	httpapi.HandleJSON(mux, "POST "+pathReplicate, replicas, s.storeClaim)
	httpapi.HandleJSON(mux, "POST "+pathEndorse, replicas, s.endorseClaim)
	httpapi.HandleJSON(mux, "POST "+revocation.PathRecords, holders, s.storeBatch)
	// A revoked member's cache is anonymous, and its routers must learn of the revocation.
	httpapi.HandleQuery(mux, "GET "+revocation.PathRecords, httpapi.AllowPublic, s.readPage)
	httpapi.HandleQuery(mux, "POST "+revocation.PathBatch, httpapi.AllowPublic, s.serveBatch)
}

func isReplica(caller identity.Identity) bool {
	return caller.Role == identity.RoleRepo && caller.IsFederation()
}

// DeriveRecords adds the records of current, a committed state, and returns a log that has them.
func (s *Server) DeriveRecords(current *State) *revocation.Log {
	s.derivationMutex.Lock()
	defer s.derivationMutex.Unlock()
	previous := s.derived
	if previous == nil || previous.Epoch != current.Epoch || previous.Ledger.GetPosition() < current.Ledger.GetPosition() {
		s.addRecords(deriveRecords(previous, current))
		s.derived = current
	}
	return s.GetLog()
}

func (s *Server) revokeKey(request *http.Request, input revocation.SignedRequest) (revocation.Receipt, error) {
	if err := s.limits.waitForQuota(request, 1); err != nil {
		return revocation.Receipt{}, err
	}
	key, records, err := s.admitProof(proof{input, s.options.GetTime()}, nil)
	if err != nil {
		return revocation.Receipt{}, err
	}
	if err := s.replicateRecord(request.Context(), records[0]); err != nil {
		return revocation.Receipt{}, err
	}
	record := s.GetLog().FindRecord(key.KeyID)
	receipt := revocation.Receipt{KeyID: key.KeyID, Member: key.Member, Router: key.Router, RevokedAt: record.RevokedAt,
		ExpiresAt: record.ExpiresAt}
	// A CA commits its own entry, so an import would only add a second one to the log.
	if httpapi.GetCaller(request).Role == identity.RoleOperator && s.options.GetPosition() != (model.Position{}) {
		receipt.IsInLedger = s.options.ImportRecords(request.Context(), []*revocation.Record{record}) == nil
	}
	return receipt, nil
}

// storeBatch answers with the replica's name once the records are on its disk.
func (s *Server) storeBatch(request *http.Request, batch revocation.Batch) (string, error) {
	if err := s.limits.waitForQuota(request, len(batch.Records)/revocation.RecordBytes); err != nil {
		return "", err
	}
	records, err := s.verifier.VerifyBatch(batch)
	if err != nil {
		return "", httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	// A peer must have the records first: this replica cannot pass them on alone, and the cache stops once it serves them.
	if !isReplica(httpapi.GetCaller(request)) && len(s.GetLog().ListUncovered(records)) > 0 {
		if err := s.forwardBatch(request.Context(), batch); err != nil {
			return "", err
		}
	}
	s.addRecords(records)
	return s.acknowledgeRecords(request.Context())
}

// acknowledgeRecords returns the replica's name once its records are on its disk.
func (s *Server) acknowledgeRecords(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.Timeout)
	defer cancel()
	return s.options.Credentials.Identity().Name, s.file.WaitUntilSaved(ctx)
}

func (s *Server) readPage(request *http.Request) (page revocation.Page, err error) {
	query := request.URL.Query()
	cursors := make([]revocation.Cursor, len(query[revocation.ParameterCursor]))
	for index, text := range query[revocation.ParameterCursor] {
		if err := cursors[index].UnmarshalText([]byte(text)); err != nil {
			return page, httpapi.Errorf(http.StatusBadRequest, "%w", err)
		}
	}
	wait, _ := time.ParseDuration(query.Get(revocation.ParameterWait))
	page.IsIntact = isReplica(httpapi.GetCaller(request)) && s.options.IsIntact()
	log := s.waitForUrgentRecord(request.Context(), cursors, min(wait, maxWait))
	page.Replica, page.Position, page.Start = s.options.Credentials.Identity().Name, s.options.GetPosition(), log.SelectCursor(cursors...)
	if role := httpapi.GetCaller(request).Role; role == identity.RoleCache && query.Has(revocation.ParameterSigned) &&
		page.Position != (model.Position{}) {
		return s.completeSignedPage(request, page, log.GetEnd().Length, wait > 0)
	}
	encodeRecords, now := revocation.AppendRecords, s.options.GetTime()
	if isReplica(httpapi.GetCaller(request)) {
		encodeRecords, now = revocation.AppendReplicaRecords, time.Time{}
	}
	var records []*revocation.Record
	records, page.Next = log.ListChanges(page.Start, now)
	// A peer would otherwise get back what OpenStore has removed.
	cutoff := s.options.GetTime()
	records = slices.DeleteFunc(records, func(record *revocation.Record) bool { return record.IsExpired(cutoff) && !isLasting(record) })
	if err := s.limits.waitForQuota(request, len(records)); err != nil {
		return page, err
	}
	page.HasMore, page.Records, page.Time = page.Next != log.GetEnd(), encodeRecords(nil, records), s.options.GetTime()
	return page, nil
}

// completeSignedPage answers a request with revocation.ParameterSigned. endLength is that of the log at page.Position.
func (s *Server) completeSignedPage(
	request *http.Request, page revocation.Page, endLength uint64, isLongPoll bool,
) (_ revocation.Page, err error) {
	recordCount := 0
	if page.IsDeferred = isLongPoll && endLength-page.Start.Length > maxLongPollRecordCount; !page.IsDeferred {
		recordCount, err = s.addSegments(request.Context(), &page, endLength)
	}
	if err == nil {
		err = s.limits.waitForQuota(request, recordCount)
	}
	if position := s.options.GetPosition(); position != (model.Position{}) { // The last segment may have later records.
		page.Position = position
	}
	page.HasMore, page.Time = page.Next.Length < endLength, s.options.GetTime()
	return page, err
}
