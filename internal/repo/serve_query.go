package repo

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki/publication"
)

const (
	// maxQueriesPerNetwork limits the small queries of one network that a replica holds in memory.
	maxQueriesPerNetwork = 8
	// maxSmallQueryBytes exceeds a revocation with the largest manifest and CRL. Of larger queries a
	// replica holds one per network, and decodes one at a time.
	maxSmallQueryBytes = 12 << 20
)

type queryKind struct {
	asn     uint32
	isLarge bool
}

func (s *writeServer) serveQuery(writer http.ResponseWriter, request *http.Request) error {
	caller := httpapi.GetCaller(request)
	kind := queryKind{caller.ASN, request.ContentLength < 0 || request.ContentLength > maxSmallQueryBytes}
	maxCount := int32(maxQueriesPerNetwork)
	if kind.isLarge {
		maxCount = 1
	}
	counter, _ := s.activeQueryCounts.LoadOrStore(kind, new(atomic.Int32))
	defer counter.(*atomic.Int32).Add(-1)
	if counter.(*atomic.Int32).Add(1) > maxCount {
		return httpapi.Errorf(http.StatusServiceUnavailable, "AS%d already has %d queries of this size in progress", caller.ASN, maxCount)
	}
	message, err := readBody(writer, request, publication.MaxMessageBytes)
	if err != nil {
		return err
	}
	if len(message) > maxSmallQueryBytes {
		if err := s.replica.rates.checkRate(caller.ASN, classROA, time.Now()); err != nil {
			return err
		}
		s.largeQueryMutex.Lock()
		defer s.largeQueryMutex.Unlock()
	}
	reply, position, err := s.executeQuery(request, caller.ASN, message)
	switch {
	case errors.As(err, &reply.Refusal):
		s.refusedCount.Add(1)
		s.replica.process.Logger.Warn("publication refused",
			"caller", caller.String(), "code", reply.Refusal.Code, "reason", reply.Refusal.Text)
	case err != nil:
		return err
	default:
		s.acceptedCount.Add(1)
	}
	document, err := publication.EncodeReply(reply)
	if err == nil {
		message, err = publication.SignDocument(s.replica.process.Credentials, document)
	}
	header, headerErr := json.Marshal(position)
	if err := errors.Join(err, headerErr); err != nil {
		return err
	}
	writer.Header().Set(api.HeaderPosition, string(header))
	writeContent(writer, publication.ContentType, message)
	return nil
}

func (s *writeServer) executeQuery(
	request *http.Request, asn uint32, message []byte,
) (reply publication.Reply, position model.Position, err error) {
	document, err := publication.VerifyDocument(message, request.TLS)
	if err != nil {
		return reply, position, newRefusal(publication.CodeBadCMSSignature, "%v", err)
	}
	query, err := publication.DecodeQuery(document)
	if err != nil {
		return reply, position, newRefusal(publication.CodeXMLError, "%v", err)
	}
	if query.List {
		point, err := s.readPoint(request)
		reply.Hashes = map[string]string{}
		for uri, content := range point.Objects {
			reply.Hashes[uri] = publication.HashObject(content)
		}
		return reply, point.Position, err
	}
	s.waitForFirstCertificate(request.Context(), asn)
	uploadID, _ := strconv.ParseUint(request.URL.Query().Get(api.ParameterUpload), 10, 64)
	if uploadID == 0 {
		uploadID, err = s.uploadLargeQuery(request, document, query.Changes)
		if err != nil {
			return reply, position, err
		}
	}
	result, err := s.replica.commitLeased(request, func(current *state) (*command, error) {
		return s.buildPublication(current, asn, query.Changes, uploadID)
	})
	if err != nil {
		return reply, position, err
	}
	return reply, result.Position, nil
}

// buildPublication validates changes, together with the upload uploadID if the state holds it.
// Without the upload, the manifest of a query that needs it lists missing files.
func (s *writeServer) buildPublication(current *state, asn uint32, changes []publication.Change, uploadID uint64) (*command, error) {
	owner := current.getPublisher(asn)
	hasUpload := uploadID != 0 && uploadID == owner.Upload.ID
	if hasUpload {
		changes = owner.addUploadedChanges(changes)
	}
	proposal, err := s.validator.buildCommand(current, asn, changes, s.replica.clock.GetTime())
	if proposal == nil || err != nil {
		return nil, err
	}
	nextObjects := copyMap(owner.Objects)
	publication.ApplyChanges(nextObjects, proposal.Publication.Changes)
	if err := s.replica.usages.checkQuotas(current, asn, nextObjects, proposal.Publication.Changes); err != nil {
		return nil, newRefusal(publication.CodeOtherError, "%v", err)
	}
	if hasUpload && !proposal.Publication.referToUpload(owner, nextObjects) {
		return nil, newRefusal(publication.CodeConsistencyProblem, "the query contradicts upload %d", uploadID)
	}
	return proposal, nil
}

// waitForFirstCertificate briefly holds the query of a member that started together with the trust anchor.
func (s *writeServer) waitForFirstCertificate(ctx context.Context, asn uint32) {
	ctx, cancel := s.replica.limitRequest(ctx)
	defer cancel()
	_, _ = s.replica.waitForView(ctx, func(view *replicaView) bool { // After a timeout, validation refuses the query.
		return asn == 0 || view.state.getPublisher(asn).Membership != membershipUnknown
	})
}

func (s *writeServer) readPoint(request *http.Request) (api.PublicationPoint, error) {
	view, err := s.replica.readConfirmed(request.Context())
	if err != nil {
		return api.PublicationPoint{}, err
	}
	asn := httpapi.GetCaller(request).ASN
	issuers, err := s.validator.getIssuers(view.state)
	owner := view.state.getPublisher(asn)
	point := api.PublicationPoint{
		Position: view.state.Position, Objects: copyMap(owner.Objects), Certificates: listRawCertificates(issuers[asn]),
		Record:  owner.Record.Content,
		Removal: view.state.listRemovals(issuers)[asn],
	}
	point.OmitsROAs = request.URL.Query().Get(api.ParameterKnownROAs) == publication.HashObjects(publication.SelectROAs(owner.Objects))
	maps.DeleteFunc(point.Objects, func(uri string, _ []byte) bool { return point.OmitsROAs && publication.IsROA(uri) })
	return point, err
}
