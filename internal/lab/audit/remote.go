package audit

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// The audit's endpoints on a lab supervisor. They only read the supervisor's own lab.
const (
	pathEvidence = "/v1/audit/evidence"
	pathScan     = "/v1/audit/scan"
	pathLogs     = "/v1/audit/logs"
	pathTables   = "/v1/audit/tables"

	maxRequestBytes = 4 << 30
	// requestBodyTimeout is long because the coordinator sends to all hosts at once.
	requestBodyTimeout = 10 * time.Minute
)

// RegisterRoutes lets a supervisor of lab m audit the whole host that localNodes run on.
func RegisterRoutes(mux *httpapi.Mux, m *inventory.Inventory, localNodes []*inventory.Node) {
	newHost := func() *localHost {
		return newLocalHost(m, m.FilterNodes(func(node *inventory.Node) bool { return len(localNodes) > 0 && node.Host == localNodes[0].Host }))
	}
	rule := httpapi.AllowFederation(identity.RoleOperator)
	httpapi.HandleQuery(mux, "POST "+pathEvidence, rule, func(request *http.Request) (*checker.Evidence, error) {
		return newHost().collectEvidence(request.Context())
	})
	mux.HandleFunc("POST "+pathScan, rule, func(writer http.ResponseWriter, request *http.Request) {
		input, _, err := receiveRequest(writer, request)
		if err != nil {
			httpapi.WriteError(writer, err)
			return
		}
		var mutex sync.Mutex
		encoder := gob.NewEncoder(writer)
		last := scanMessage{IsLast: true}
		if err := newHost().scanLogs(request.Context(), input, func(scan routerScan) error {
			mutex.Lock()
			defer mutex.Unlock()
			return encoder.Encode(scanMessage{Scan: scan})
		}); err != nil {
			last.Error = err.Error()
		}
		_ = encoder.Encode(last) // The client reports a response without it.
	})
	mux.HandleFunc("POST "+pathLogs, rule, newCheckHandler(func(ctx context.Context, input *checkRequest, traced changeSource) (any, error) {
		return newHost().evaluateLogs(ctx, input, traced)
	}))
	mux.HandleFunc("POST "+pathTables, rule, newCheckHandler(func(ctx context.Context, input *checkRequest, _ changeSource) (any, error) {
		return newHost().evaluateTables(ctx, input)
	}))
}

// scanMessage is one of the gob values in the response to a scan.
type scanMessage struct {
	Scan   routerScan
	IsLast bool
	Error  string
}

func newCheckHandler(evaluate func(context.Context, *checkRequest, changeSource) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		input, traced, err := receiveRequest(writer, request)
		var output any
		if err == nil {
			output, err = evaluate(request.Context(), input, traced)
		}
		if err != nil {
			httpapi.WriteError(writer, err)
			return
		}
		httpapi.WriteJSON(writer, http.StatusOK, output)
	}
}

func receiveRequest(writer http.ResponseWriter, request *http.Request) (*checkRequest, changeSource, error) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(requestBodyTimeout))
	return readRequest(request.Body)
}

// encodeRequest returns the start of a request body: request as compressed JSON. The rest is a gob routerScan for each traced router.
func encodeRequest(request *checkRequest) ([]byte, error) {
	var buffer bytes.Buffer
	compressor, err := gzip.NewWriterLevel(&buffer, gzip.BestSpeed)
	if err == nil {
		err = errors.Join(json.NewEncoder(compressor).Encode(request), compressor.Close())
	}
	return buffer.Bytes(), err
}

// readRequest reads all of a request body, of which encodeRequest describes the format.
func readRequest(body io.Reader) (*checkRequest, changeSource, error) {
	var request checkRequest
	var text []byte
	source := bufio.NewReader(io.LimitReader(body, maxRequestBytes))
	decompressor, err := gzip.NewReader(source)
	if err == nil {
		decompressor.Multistream(false)
		text, err = io.ReadAll(io.LimitReader(decompressor, maxRequestBytes))
	}
	scans := map[string]routerScan{}
	for decoder := gob.NewDecoder(source); err == nil; {
		var scan routerScan
		if err = decoder.Decode(&scan); errors.Is(err, io.EOF) {
			err = json.Unmarshal(text, &request)
			break
		}
		scans[scan.Router] = scan
	}
	if err == nil && (len(request.Evidence) == 0 || slices.Contains(request.Evidence, nil)) {
		err = errors.New("its Evidence must hold one object per host")
	}
	if err != nil {
		return nil, nil, httpapi.Errorf(http.StatusBadRequest, "invalid request body: %w", err)
	}
	return &request, func(router string) (routerScan, error) {
		scan, exists := scans[router]
		if !exists {
			return scan, errors.New("the request lacks them: the hosts' copies of the lab differ")
		}
		delete(scans, router)
		return scan, nil
	}, nil
}

// remoteHost reaches a host through one of its supervisors.
type remoteHost struct {
	inventory  *inventory.Inventory
	fabric     *checker.Fabric
	supervisor inventory.Supervisor
}

func listRemoteHosts(m *inventory.Inventory, fabric *checker.Fabric) (hosts []host) {
	seen := map[string]bool{}
	for _, node := range m.Nodes {
		if !seen[node.Host] {
			seen[node.Host] = true
			hosts = append(hosts, remoteHost{m, fabric, m.Supervisors[node.SupervisorIndex]})
		}
	}
	return hosts
}

func (h remoteHost) collectEvidence(ctx context.Context) (evidence *checker.Evidence, err error) {
	evidence = &checker.Evidence{}
	return evidence, h.sendRequest(ctx, pathEvidence, nil, decodeJSON(evidence))
}

func (h remoteHost) scanLogs(ctx context.Context, request *checkRequest, consume func(routerScan) error) error {
	body, err := request.getEncoding()
	if err != nil {
		return err
	}
	return h.sendRequest(ctx, pathScan, bytes.NewReader(body), func(response io.Reader) error {
		for decoder := gob.NewDecoder(response); ; {
			var message scanMessage
			switch err := decoder.Decode(&message); {
			case err != nil || message.IsLast && message.Error == "":
				return err
			case message.IsLast:
				return errors.New(message.Error)
			}
			if err := consume(message.Scan); err != nil {
				return err
			}
		}
	})
}

func (h remoteHost) evaluateLogs(ctx context.Context, request *checkRequest, traced changeSource) (*checker.Findings, error) {
	start, err := request.getEncoding()
	if err != nil {
		return nil, err
	}
	routers := h.inventory.FilterNodes(func(node *inventory.Node) bool {
		return node.Role == identity.RoleRouter && node.Host == h.supervisor.Host
	})
	reader, writer := io.Pipe()
	var sender sync.WaitGroup
	defer sender.Wait()
	defer func() { _ = reader.Close() }()
	sender.Go(func() { writer.CloseWithError(writeChanges(writer, h.fabric.ListPeerNames(routers), traced)) })
	findings := &checker.Findings{}
	return findings, h.sendRequest(ctx, pathLogs, io.MultiReader(bytes.NewReader(start), reader), decodeJSON(findings))
}

func writeChanges(writer io.Writer, routers []string, traced changeSource) error {
	encoder := gob.NewEncoder(writer)
	for _, router := range routers {
		scan, err := traced(router)
		if err == nil {
			err = encoder.Encode(scan)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h remoteHost) evaluateTables(ctx context.Context, request *checkRequest) (*tableResult, error) {
	body, err := request.getEncoding()
	if err != nil {
		return nil, err
	}
	result := &tableResult{}
	return result, h.sendRequest(ctx, pathTables, bytes.NewReader(body), decodeJSON(result))
}

func decodeJSON(output any) func(io.Reader) error {
	return func(response io.Reader) error { return json.NewDecoder(response).Decode(output) }
}

func (h remoteHost) sendRequest(ctx context.Context, path string, body io.Reader, readResponse func(io.Reader) error) error {
	client, err := h.inventory.GetOperatorClient(identity.FederationASN)
	if err != nil {
		return err
	}
	response, err := client.Stream(ctx, http.MethodPost, h.supervisor.Address+path, body)
	if err == nil {
		err = errors.Join(readResponse(response), response.Close())
	}
	if err != nil {
		return fmt.Errorf("audit host %s: %w", h.supervisor.Host, err)
	}
	return nil
}
