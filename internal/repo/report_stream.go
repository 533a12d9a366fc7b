package repo

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/repo/multiplex"
)

// A follower passes the report requests of all its clients to the leader over one stream. The label of a request is its path
// and the caller's ASN, role and name, separated by spaces. That of a response is its HTTP status.
const (
	pathReportStream = "/v1/replicas/reports"
	// A larger request gets its own connection, so that it delays no other.
	maxStreamedReportBytes = 64 << 10
	// reportStreamTimeout does not shrink with the cycle: clients hedge on their own, and a slow leader must not lose its streams.
	reportStreamTimeout = 2 * maxElectionTimeout
)

// reportStream is a follower's stream to its leader.
type reportStream struct {
	mutex sync.Mutex
	// leadership is the replicaView.leadership of client.
	leadership context.Context
	client     *multiplex.Client
	isClosed   bool
}

func (r *replica) getReportStream(view *replicaView) *multiplex.Client {
	stream := &r.reportStream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.client == nil || stream.client.HasEnded() || stream.leadership != view.leadership && view.leadership.Err() == nil {
		address := r.transport.getReplica(view.leaderID).Address
		openStream := func(ctx context.Context, body io.Reader) (io.ReadCloser, error) {
			return r.transport.client.Stream(ctx, http.MethodPost, address+pathReportStream, body)
		}
		stream.leadership, stream.client = view.leadership, multiplex.Dial(view.leadership, reportStreamTimeout, openStream)
	}
	if stream.isClosed {
		stream.client.Close()
	}
	return stream.client
}

// closeReportStream acts when ctx ends.
func (r *replica) closeReportStream(ctx context.Context) error {
	<-ctx.Done()
	stream := &r.reportStream
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	if stream.isClosed = true; stream.client != nil {
		stream.client.Close()
	}
	return nil
}

// streamReport is forwardReport for a request that need not be cancelled at the leader.
func (r *replica) streamReport(writer http.ResponseWriter, request *http.Request, caller identity.Identity, view *replicaView,
	body []byte,
) error {
	label := strings.Join([]string{request.URL.Path, strconv.FormatUint(uint64(caller.ASN), 10), string(caller.Role), caller.Name}, " ")
	message := multiplex.Message{Label: label, Body: body}
	response, err := r.getReportStream(view).Call(request.Context(), caller.ASN, message)
	if err != nil && view.leadership.Err() == nil && request.Context().Err() == nil {
		// One broken connection must not send all clients to other replicas at once.
		response, err = r.getReportStream(view).Call(request.Context(), caller.ASN, message)
	}
	if errors.Is(err, multiplex.ErrFull) {
		return r.forwardReport(writer, request, view, body)
	} else if err != nil {
		return err
	}
	status, err := strconv.Atoi(response.Label)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(response.Body) // A failure means that the client disconnected.
	return nil
}

func (r *replica) serveReportStream(writer http.ResponseWriter, request *http.Request) error {
	name := httpapi.GetCaller(request).Name
	checkFollower := func() error {
		if !slices.Contains(r.view.Load().state.ReplicaNames, name) {
			return httpapi.Errorf(http.StatusForbidden, "%s is not among the replicas", name)
		}
		return r.process.Credentials.CheckRevocation(*request.TLS)
	}
	err := checkFollower()
	if err == nil {
		multiplex.Serve(writer, request, reportStreamTimeout, checkFollower, r.answerStreamedReport)
	}
	return err
}

func (r *replica) answerStreamedReport(ctx context.Context, message multiplex.Message) multiplex.Message {
	path, remainder, _ := strings.Cut(message.Label, " ")
	asnText, remainder, _ := strings.Cut(remainder, " ")
	role, name, _ := strings.Cut(remainder, " ")
	asn, err := strconv.ParseUint(asnText, 10, 32)
	if err == nil {
		err = r.view.Load().state.checkNotRevoked(uint32(asn))
	}
	response := bufferedResponse{header: http.Header{}}
	if err != nil {
		httpapi.WriteError(&response, err)
	} else {
		request := http.Request{URL: &url.URL{Path: path}, Body: io.NopCloser(bytes.NewReader(message.Body))}
		r.reports.Serve(&response, request.WithContext(ctx), identity.Identity{ASN: uint32(asn), Role: identity.Role(role), Name: name})
	}
	if size := response.Len(); size > multiplex.MaxBodyBytes { // It would end the stream for all networks.
		response.Buffer = bytes.Buffer{}
		httpapi.WriteError(&response, httpapi.Errorf(http.StatusBadRequest, "the response has %d bytes; the limit is %d",
			size, multiplex.MaxBodyBytes))
	}
	return multiplex.Message{Label: strconv.Itoa(response.status), Body: response.Bytes()}
}

// bufferedResponse is an http.ResponseWriter for a handler that calls WriteHeader.
type bufferedResponse struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *bufferedResponse) Header() http.Header    { return r.header }
func (r *bufferedResponse) WriteHeader(status int) { r.status = status }
