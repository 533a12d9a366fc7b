package rtr

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// memoryConnection reads from a fixed input and records the output.
type memoryConnection struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (c *memoryConnection) Read(buffer []byte) (int, error)  { return c.input.Read(buffer) }
func (c *memoryConnection) Write(buffer []byte) (int, error) { return c.output.Write(buffer) }
func (c *memoryConnection) SetReadDeadline(time.Time) error  { return nil }
func (c *memoryConnection) SetWriteDeadline(time.Time) error { return nil }

func openMemoryStream(t *testing.T, input []byte, extended bool) (*stream, *memoryConnection) {
	connection := &memoryConnection{input: bytes.NewReader(input)}
	transport, err := openStream(t.Context(), connection, nil, testTimeout)
	require.NoError(t, err)
	transport.extended = extended
	return transport, connection
}

// invariantHandler checks what a Client guarantees for any input.
type invariantHandler struct{ t *testing.T }

func (h invariantHandler) VerifyAttestation(model.Attestation) error { return nil }
func (h invariantHandler) HandleError(error, bool)                   {}

func (h invariantHandler) HandleUpdate(update *Update) {
	if !slices.IsSortedFunc(update.Keys.ListItems(), compareKeys) || update.ROAs == nil || update.ReadAt > clock.Now() {
		h.t.Errorf("update %+v is unsorted, has no ROA table or was read in the future", update)
	}
}

func (h invariantHandler) HandleProbes(probes []api.Probe) {
	if !slices.IsSortedFunc(probes, CompareProbes) || len(probes) > MaxListLength {
		h.t.Errorf("list of %d probes is unsorted or too long", len(probes))
	}
}

func FuzzClientSession(f *testing.F) {
	for _, extended := range []bool{false, true} {
		output := encoder{version: 1}
		output.addErrorReport(newError(CodeNoDataAvailable, "starting"), nil)
		for _, withdraw := range []bool{false, true} {
			output.addPDU(typeSerialNotify, 1, 1)
			output.addPDU(typeCacheResponse, 1)
			if extended {
				output.addAttestation(model.Attestation{Signature: []byte{1}, Chain: [][]byte{{2}}})
				output.addViewStatus(time.Second, []uint32{1})
				output.addKeyExpiry(time.Unix(1, 0))
				output.addProbes(nil, []api.Probe{{ProbeRound: uint64(encodeFlag(withdraw))}})
			}
			output.addPrefix(roa.Change{Item: createPayload(1), Withdraw: withdraw})
			output.addPrefix(roa.Change{Item: createPayload(5), Withdraw: withdraw})
			output.addRouterKey(keyChange{Item: createKey(1), Withdraw: withdraw})
			output.addPDU(typeEndOfData, 1, 1, 1, 1, 600)
		}
		f.Add(output.buffer, extended)
	}
	f.Fuzz(func(t *testing.T, input []byte, extended bool) {
		transport, _ := openMemoryStream(t, input, extended)
		session := clientSession{stream: transport, version: 1, client: NewClient(ClientOptions{Handler: invariantHandler{t}})}
		require.NoError(t, session.sendErrorReport(1, session.pollCache()))
	})
}

func FuzzServerSession(f *testing.F) {
	for version := range uint8(2) {
		output := encoder{version: version}
		output.addPDU(typeResetQuery, 0)
		output.addPDU(typeSerialQuery, 0, 0)
		output.addPDU(typeRefreshRequest, 0)
		output.addErrorReport(newError(CodeInternalError, "text"), nil)
		f.Add(output.buffer, version == 1)
	}
	server := NewServer(ServerOptions{Cycle: 24 * time.Hour})
	server.Publish(createData(1, 5))
	server.Publish(createData(2, 5))
	f.Fuzz(func(t *testing.T, input []byte, extended bool) {
		transport, connection := openMemoryStream(t, input, extended)
		session := serverSession{stream: transport, server: server, version: 1}
		err := session.handleRequests()
		require.NoError(t, session.sendErrorReport(session.version, err))
		responses := pduReader{input: bufio.NewReader(&connection.output), extended: extended}
		for connection.output.Len()+responses.input.Buffered() > 0 {
			_, err := responses.readPDU()
			require.NoError(t, err)
		}
	})
}

func FuzzReport(f *testing.F) {
	output := encoder{version: 1}
	output.addReport(&api.RouterReport{DegradedASNs: []uint32{1},
		Answers: []api.ProbeAnswer{{ProbeRound: 1}, {ProbeRound: 2, RouteCount: 3}}}, nil, 0)
	f.Add(output.buffer[headerLength:])
	f.Fuzz(func(t *testing.T, body []byte) {
		expected, err := parseReport(slices.Concat(make([]byte, headerLength), body), nil)
		if err != nil {
			return
		}
		output := encoder{version: 1}
		output.addReport(&expected, nil, 0)
		if actual, err := parseReport(output.buffer, nil); err != nil || fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("round trip gives %+v, %v; expected %+v", actual, err, expected)
		}
	})
}
