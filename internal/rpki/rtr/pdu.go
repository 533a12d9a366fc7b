// Package rtr owns the RPKI-to-Router protocol, versions 0 (RFC 6810), 1 (RFC 8210) and 2 (draft-ietf-sidrops-8210bis):
// the codec, the server and the client. Extension PDUs appear only on TLS sessions that negotiated
// ExtensionProtocol; docs/cache.md specifies them.
package rtr

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"pathseal.example/pathseal/internal/node/identity"
)

// ExtensionProtocol is the ALPN name of RTR with the Pathseal extensions.
const ExtensionProtocol = "pathseal-rtr/4"

// previousProtocol is the version of the extensions that release 0.3.0 implements.
const previousProtocol = "pathseal-rtr/3"

// Size limits of the decoders.
const (
	MaxKeyCount   = 1 << 19 // router keys, or retired keys, in a data set
	MaxROACount   = 1 << 22 // ROA payloads in a data set
	MaxListLength = 4096    // probes, answers in a report, degraded ASNs

	maxErrorLength         = 64 << 10
	maxRouterKeyLength     = 4 << 10
	maxAttestationLength   = 32 << 10
	maxReportDetailsLength = 64 << 10
	maxListPDULength       = 384 << 10
)

const (
	headerLength  = 8
	latestVersion = 2
)

type pduType uint8

const (
	typeSerialNotify  pduType = 0
	typeSerialQuery   pduType = 1
	typeResetQuery    pduType = 2
	typeCacheResponse pduType = 3
	typeIPv4Prefix    pduType = 4
	typeIPv6Prefix    pduType = 6
	typeEndOfData     pduType = 7
	typeCacheReset    pduType = 8
	typeRouterKey     pduType = 9
	typeErrorReport   pduType = 10
	typeASPA          pduType = 11

	typeAttestation    pduType = 192
	typeViewStatus     pduType = 193
	typeKeyExpiry      pduType = 194
	typeProbes         pduType = 195
	typeReport         pduType = 196
	typeRefreshRequest pduType = 197
	typeTrustUpdate    pduType = 198
	typeRetiredKey     pduType = 199
	typeReportDetails  pduType = 200
	typeSubscription   pduType = 201
	typeRevocations    pduType = 202
	typeRenewedChain   pduType = 203
	typeRecordList     pduType = 204
	typeSignedBatch    pduType = 205
)

// ErrorCode is the code of an Error Report PDU.
type ErrorCode uint16

// The error codes of RFC 8210, section 12, and those of version 2 on which the client acts.
const (
	CodeCorruptData ErrorCode = iota
	CodeInternalError
	CodeNoDataAvailable
	CodeInvalidRequest
	CodeUnsupportedVersion
	CodeUnsupportedPDUType
	CodeUnknownWithdrawal
	CodeDuplicateAnnouncement
	CodeUnexpectedVersion
	CodeASPAProviderList
	CodeCacheShutdown ErrorCode = 13
)

// Error is a protocol error, either detected locally or received in an Error Report.
type Error struct {
	Code     ErrorCode
	Text     string
	Received bool
	// version is that of a received Error Report.
	version uint8
}

// Error implements error. Received text is quoted and truncated.
func (e *Error) Error() string {
	if e.Received {
		return fmt.Sprintf("peer reported RTR error %d: %.200q", e.Code, e.Text)
	}
	return fmt.Sprintf("RTR error %d: %s", e.Code, e.Text)
}

func newError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Text: fmt.Sprintf(format, arguments...)}
}

func hasCode(err error, code ErrorCode) bool {
	protocolError, ok := errors.AsType[*Error](err)
	return ok && protocolError.Code == code
}

// IsCacheShutdown reports whether a cache has asked with err that its data be flushed (draft-ietf-sidrops-8210bis section 8.6).
func IsCacheShutdown(err error) bool { return hasCode(err, CodeCacheShutdown) }

// pdu is one encoded PDU whose length is within the limits of its type.
type pdu []byte

func (p pdu) getVersion() uint8 { return p[0] }
func (p pdu) getType() pduType  { return pduType(p[1]) }

// getField returns the session ID, the error code or the flags, depending on the type.
func (p pdu) getField() uint16            { return binary.BigEndian.Uint16(p[2:]) }
func (p pdu) getUint32(offset int) uint32 { return binary.BigEndian.Uint32(p[offset:]) }
func (p pdu) getSerial() uint32           { return p.getUint32(headerLength) }

func (p pdu) newMalformedError() error {
	return newError(CodeCorruptData, "PDU of type %d and length %d is malformed", p.getType(), len(p))
}

// getLengthLimits returns zeros for a type that the session does not support.
func getLengthLimits(version uint8, kind pduType, extended bool) (minimum, maximum uint32) {
	if kind >= typeAttestation && !extended || kind == typeRouterKey && version == 0 || kind == typeASPA && version < aspaVersion {
		return 0, 0
	}
	switch kind {
	case typeResetQuery, typeCacheResponse, typeCacheReset, typeRefreshRequest:
		return 8, 8
	case typeSerialNotify, typeSerialQuery:
		return 12, 12
	case typeIPv4Prefix:
		return 20, 20
	case typeIPv6Prefix:
		return 32, 32
	case typeEndOfData:
		return 12 + 12*uint32(min(version, 1)), 12 + 12*uint32(min(version, 1))
	case typeASPA:
		return minASPALength, maxASPALength
	case typeRouterKey:
		return 32, maxRouterKeyLength
	case typeErrorReport:
		return 16, maxErrorLength
	case typeKeyExpiry:
		return 16, 16
	case typeRetiredKey:
		return 41, 41
	case typeSubscription:
		return 8 + cursorLength, 8 + cursorLength
	case typeRevocations:
		return 8 + cursorLength, maxListPDULength
	case typeAttestation:
		return 8, maxAttestationLength
	case typeViewStatus, typeProbes, typeReport, typeRecordList, typeSignedBatch:
		return 8, maxListPDULength
	case typeReportDetails:
		return 8, maxReportDetailsLength
	case typeRenewedChain:
		return 8, 8 + identity.MaxRenewalBytes
	case typeTrustUpdate:
		return 8, 8 + identity.MaxTrustUpdateBytes
	}
	return 0, 0
}

// pduReader splits a stream into PDUs.
type pduReader struct {
	input    *bufio.Reader
	extended bool
	isServer bool
	// lastPDU is the most recent PDU, or only its header if it was refused.
	lastPDU pdu
}

// readPDU returns the next PDU, which is valid until the next read. It refuses an unsupported
// version, type or length before it reads the body.
func (r *pduReader) readPDU() (pdu, error) {
	var err error
	r.lastPDU, err = r.input.Peek(headerLength)
	if err != nil {
		return nil, err
	}
	version := r.lastPDU.getVersion()
	kind := r.lastPDU.getType()
	length := r.lastPDU.getUint32(4)
	minimum, maximum := getLengthLimits(version, kind, r.extended)
	switch {
	case (version > latestVersion || r.extended && version == 0) && kind != typeErrorReport && kind != typeSerialNotify:
		return nil, newError(CodeUnsupportedVersion, "protocol version %d is not supported", version)
	case maximum == 0:
		return nil, newError(CodeUnsupportedPDUType, "PDU type %d is not supported", kind)
	case r.isServer && kind == typeTrustUpdate: // A client must not make the server buffer one.
		return nil, newError(CodeInvalidRequest, "PDU type %d is not a request", kind)
	case length < minimum || length > maximum:
		return nil, newError(CodeCorruptData, "PDU of type %d has length %d, expected %d to %d", kind, length, minimum, maximum)
	case int(length) > r.input.Size():
		r.lastPDU = make(pdu, length)
		_, err = io.ReadFull(r.input, r.lastPDU)
	default:
		r.lastPDU, err = r.input.Peek(int(length))
		if err == nil {
			_, err = r.input.Discard(int(length))
		}
	}
	return r.lastPDU, err
}

// encoder appends PDUs of one protocol version to a buffer.
type encoder struct {
	version uint8
	buffer  []byte
}

// encoders saves a cache from growing a buffer for each of thousands of sessions.
var encoders = sync.Pool{New: func() any { return new(encoder) }}

// acquireEncoder returns an empty encoder, which the caller must release.
func acquireEncoder(version uint8) *encoder {
	output := encoders.Get().(*encoder)
	output.version, output.buffer = version, output.buffer[:0]
	return output
}

func (e *encoder) release() { encoders.Put(e) }

// beginPDU appends a header and returns its offset for endPDU, which sets the length.
func (e *encoder) beginPDU(kind pduType, field uint16) int {
	e.buffer = append(e.buffer, e.version, byte(kind), byte(field>>8), byte(field), 0, 0, 0, 0)
	return len(e.buffer) - headerLength
}

func (e *encoder) endPDU(offset int) {
	binary.BigEndian.PutUint32(e.buffer[offset+4:], uint32(len(e.buffer)-offset))
}

func (e *encoder) addBytes(data ...byte)  { e.buffer = append(e.buffer, data...) }
func (e *encoder) addUint32(value uint32) { e.buffer = binary.BigEndian.AppendUint32(e.buffer, value) }
func (e *encoder) addUint64(value uint64) { e.buffer = binary.BigEndian.AppendUint64(e.buffer, value) }

func (e *encoder) addLengthPrefixed(data []byte) {
	e.addUint32(uint32(len(data)))
	e.addBytes(data...)
}

// addPDU appends a PDU whose body consists of 32-bit words.
func (e *encoder) addPDU(kind pduType, field uint16, words ...uint32) {
	defer e.endPDU(e.beginPDU(kind, field))
	for _, word := range words {
		e.addUint32(word)
	}
}

func (e *encoder) addErrorReport(report *Error, cause pdu) {
	defer e.endPDU(e.beginPDU(typeErrorReport, uint16(report.Code)))
	e.addLengthPrefixed(cause[:min(len(cause), 256)])
	e.addLengthPrefixed([]byte(strings.ToValidUTF8(report.Text, "?")))
}

// parseErrorReport returns the received error.
func parseErrorReport(message pdu) error {
	body := newDecoder(message)
	body.readLengthPrefixed()
	text := body.readLengthPrefixed()
	if err := body.checkEnd(); err != nil {
		return err
	}
	return &Error{Code: ErrorCode(message.getField()), Text: string(text), Received: true, version: message.getVersion()}
}
