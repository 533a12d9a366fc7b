package repo

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

var errNoLogs = httpapi.Errorf(http.StatusNotImplemented, "the authority logs start once every replica runs this release")

// allowLogHolders admits every CA and operator, and the federation's caches and hosting processes.
func allowLogHolders(server, caller identity.Identity) bool {
	return httpapi.AllowAnyNetwork(identity.RoleCA, identity.RoleOperator)(server, caller) ||
		httpapi.AllowFederation(identity.RoleCache, identity.RoleHostedCA)(server, caller)
}

func (s *writeServer) registerLogRoutes(mux *httpapi.Mux) {
	httpapi.HandleJSON(mux, "POST "+api.PathLogRead, allowLogHolders, s.replica.readLog)
	httpapi.HandleQuery(mux, "POST "+api.PathLogPush, allowLogHolders, s.pushLog)
	httpapi.HandleQuery(mux, "POST "+api.PathLogCommit, httpapi.AllowAnyNetwork(identity.RoleCA, identity.RoleOperator), s.writeLog)
}

func checkLogHolder(request *http.Request, id authority.ID) error {
	if caller := httpapi.GetCaller(request); !caller.IsFederation() && id.ASN != 0 && id.ASN != caller.ASN {
		return httpapi.Errorf(http.StatusForbidden, "AS%d may not hold the log of AS%d", caller.ASN, id.ASN)
	}
	return nil
}

func (r *replica) readLog(request *http.Request, read api.LogRead) (api.LogPage, error) {
	if err := checkLogHolder(request, read.Log); err != nil {
		return api.LogPage{}, err
	}
	poll := longPoll{wait: convertSeconds(read.WaitSeconds), member: &read.Log.ASN, hasNews: func(current *state) bool {
		return !read.IsCurrent(current.getLog(read.Log).Chain, current.Position.Epoch)
	}}
	view, err := r.readAfterLongPoll(request.Context(), poll)
	if err != nil {
		return api.LogPage{}, err
	}
	if !view.state.hasAuthorityLogs() {
		if read.Revision > 0 {
			r.isUpgradeLost.Store(true)
		}
		return api.LogPage{}, errNoLogs
	}
	return read.BuildPage(view.state.getLog(read.Log).Chain, view.state.Position.Epoch, r.clock.GetTime()), nil
}

func (s *writeServer) pushLog(request *http.Request) (api.LogPushResult, error) {
	caller := httpapi.GetCaller(request)
	if !caller.IsFederation() { // A member's pushes take at most one processor.
		mutex, _ := s.pushMutexes.LoadOrStore(caller.ASN, new(sync.Mutex))
		mutex.(*sync.Mutex).Lock()
		defer mutex.(*sync.Mutex).Unlock()
	}
	var push api.LogPush
	err := httpapi.ReadBoundedJSON(request, caller.ASN, publication.MaxMessageBytes, &push)
	if err == nil {
		err = cmp.Or(checkLogHolder(request, push.Log), s.replica.view.Load().state.checkNotRevoked(caller.ASN))
	}
	if err == nil && authority.CountPushable(push.Commits) < len(push.Commits) {
		err = httpapi.Errorf(http.StatusRequestEntityTooLarge,
			"the push exceeds the limit of its size or of %d events", authority.MaxPushEventCount)
	}
	if err != nil {
		return api.LogPushResult{}, err
	}
	return s.replica.mergeLog(request.Context(), &s.validator, push, caller.Role == identity.RoleCache)
}

// getLogIssuers is getIssuers for a request that needs the logs.
func (v *validator) getLogIssuers(current *state) (issuerIndex, error) {
	if !current.hasAuthorityLogs() {
		return nil, errNoLogs
	}
	return v.getIssuers(current)
}

// logWrite is a publication.LogWrite with its verified commit, which is nil if it has none.
type logWrite struct {
	publication.LogWrite
	writer ledger.Writer
	commit *authority.Commit
	link   authority.Link
}

func readLogWrite(request *http.Request) (write *logWrite, err error) {
	write = &logWrite{writer: getLedgerWriter(request)}
	if err := httpapi.ReadBoundedJSON(request, write.writer.Member, publication.MaxMessageBytes, &write.LogWrite); err != nil {
		return nil, err
	}
	switch {
	case write.Log.ASN != write.writer.Member:
		return nil, httpapi.Errorf(http.StatusForbidden, "AS%d may not write the log of AS%d", write.writer.Member, write.Log.ASN)
	case write.WithoutLease && write.NeedsLease() || !write.WithoutLease && !write.writer.IsCA:
		return nil, httpapi.Errorf(http.StatusForbidden, "only a CA with its lease may write more than a commit")
	case write.Record != nil:
		err = checkRecordSize(*write.Record)
	}
	if err == nil && write.Routers != nil {
		err = validateRouterList(write.Log.ASN, *write.Routers)
	}
	if err != nil || len(write.Commit) == 0 {
		return write, err
	}
	write.writer.IsCA = true // The commit has the CA's signature.
	write.commit, write.link, err = authority.DecodeCommit(write.Commit)
	if err == nil && (write.commit.Log != write.Log || write.commit.Previous != write.Head || write.commit.Operator != "") {
		err = errors.New("the commit must be signed, belong to the request's log and follow its head")
	}
	if err == nil && countAdmissible([]*authority.Commit{write.commit}) == 0 {
		err = errLedgerEventsTooLarge
	}
	if err != nil {
		return nil, httpapi.Errorf(http.StatusBadRequest, "%w", err)
	}
	return write, nil
}

func (s *writeServer) writeLog(request *http.Request) (result publication.LogResult, err error) {
	write, err := readLogWrite(request)
	if err != nil {
		return result, err
	}
	s.waitForFirstCertificate(request.Context(), write.Log.ASN)
	isPiece := true
	buildCommand := func(current *state) (*command, error) {
		result = publication.LogResult{}
		proposal, err := s.buildLogWrite(current, write, &result)
		isPiece = proposal != nil && len(proposal.Log.Piece) > 0
		return proposal, err
	}
	if !write.WithoutLease {
		buildCommand, err = requireLease(request, buildCommand)
	}
	var committed *state
	for isPiece && err == nil {
		committed, err = s.replica.commitLogWrite(request.Context(), buildCommand)
	}
	switch {
	case errors.As(err, &result.ObjectRefusal):
		s.refusedCount.Add(1)
		s.replica.process.Logger.Warn("publication refused", "caller", write.writer.Identity,
			"code", result.ObjectRefusal.Code, "reason", result.ObjectRefusal.Text)
	case errors.As(err, &result.LedgerRefusal):
	case err != nil:
		return result, err
	default:
		result.Position, result.LedgerPosition = committed.Position, committed.Ledger.GetMember(write.Log.ASN).LastPosition
		if len(write.Objects) > 0 && !result.IsConflict {
			s.acceptedCount.Add(1)
		}
	}
	return result, nil
}

// buildLogWrite returns nil if write is already in effect, or if it sets result to say which precondition has failed.
func (s *writeServer) buildLogWrite(current *state, write *logWrite, result *publication.LogResult) (*command, error) {
	asn := write.Log.ASN
	log := current.getLog(write.Log)
	if write.commit != nil && slices.Contains(log.Chain.Hashes, write.link.Hash) {
		return nil, nil
	}
	result.IsConflict = log.Chain.GetHash() != write.Head
	issuers, err := s.validator.getLogIssuers(current)
	if err = cmp.Or(err, current.checkMayAppend(asn)); err != nil || result.IsConflict {
		return nil, err
	}
	proposal := &command{ASN: asn, Lease: current.getPublisher(asn).Lease.ID}
	if write.commit != nil {
		if err := current.addCommit(proposal, issuers, write, s.replica.clock.GetTime()); err != nil {
			return nil, err
		} else if len(proposal.Log.Piece) > 0 {
			return proposal, nil
		}
	} else if log.Chain.GetRevision() == 0 {
		return nil, httpapi.Errorf(http.StatusBadRequest, "the first write to the log of %s needs a commit", write.Log)
	} else {
		proposal.Log, proposal.Ledger = log.newCommand(authority.Merge{}), current.joinLedgerCommands(asn)
	}
	if len(write.Objects) > 0 || write.UploadID != 0 {
		published, err := s.buildPublication(current.withEntries(proposal.Ledger), asn, write.Objects, write.UploadID)
		if err != nil {
			return nil, err
		} else if published != nil {
			proposal.Publication, proposal.Ledger = published.Publication, current.joinLedgerCommands(asn, proposal.Ledger, published.Ledger)
		}
	}
	owner := current.getPublisher(asn)
	if write.Record != nil && write.Record.Sequence > owner.Record.Sequence {
		proposal.Record = write.Record
	}
	if write.Routers != nil && (owner.Roster.Version == 0 || !slices.Equal(owner.Roster.Routers, *write.Routers)) {
		proposal.Roster = &api.RouterList{Version: owner.Roster.Version + 1, Routers: *write.Routers}
	}
	if write.commit == nil && proposal.Publication == nil && proposal.Record == nil && proposal.Roster == nil {
		return nil, nil
	}
	return proposal, nil
}

// addCommit sets the Log of proposal and, unless that is a piece, its Ledger.
func (s *state) addCommit(proposal *command, issuers issuerIndex, write *logWrite, now time.Time) error {
	log := s.getLog(write.Log)
	if write.link.Revision != log.Chain.GetRevision()+1 {
		return httpapi.Errorf(http.StatusBadRequest, "the commit has revision %d, expected %d", write.link.Revision, log.Chain.GetRevision()+1)
	}
	if err := s.checkLogSigner(issuers, write.Log, write.commit.Signer); err != nil {
		return err
	}
	admitted, refusal := s.admitEvents(write.writer, now, issuers, write.commit.Events)
	if refusal != nil && write.commit.ReplayOf.IsZero() { // A replay repeats a decision, which a later entry may have superseded.
		return refusal
	}
	merge := authority.Merge{Appended: []authority.Link{write.link}}
	if len(write.Commit) > smallCommitBytes || !admitted.isRestricting() || log.Chain.NeedsCheckpoint() {
		if err := s.checkLogQuota(write.Log, merge); err != nil {
			return err
		}
	}
	if proposal.Log = log.newCommand(merge).stageContents(log); len(proposal.Log.Piece) == 0 {
		proposal.Ledger = admitted
	}
	return nil
}
