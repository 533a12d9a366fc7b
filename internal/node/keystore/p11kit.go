package keystore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// This file is a client of the RPC protocol of `p11-kit server`, which makes any PKCS #11 module usable without cgo.

// call is a PKCS #11 function: its number in the protocol, and the types of its arguments.
type call struct {
	name      string
	id        uint32
	signature string
}

var (
	callInitialize        = call{"C_Initialize", 1, "ayyay"}
	callGetSlotList       = call{"C_GetSlotList", 4, "yfu"}
	callGetTokenInfo      = call{"C_GetTokenInfo", 6, "u"}
	callOpenSession       = call{"C_OpenSession", 10, "uu"}
	callLogin             = call{"C_Login", 18, "uuay"}
	callGetAttributeValue = call{"C_GetAttributeValue", 24, "uufA"}
	callFindObjectsInit   = call{"C_FindObjectsInit", 26, "uaA"}
	callFindObjects       = call{"C_FindObjects", 27, "ufu"}
	callFindObjectsFinal  = call{"C_FindObjectsFinal", 28, "u"}
	callSignInit          = call{"C_SignInit", 42, "uMu"}
	callSign              = call{"C_Sign", 43, "uayfy"}
	callGenerateKeyPair   = call{"C_GenerateKeyPair", 59, "uMaAaA"}
)

const (
	// rpcVersion is the highest that the client speaks. From it on, a mechanism without parameters has no parameter field.
	rpcVersion      = 2
	rpcHandshake    = "PRIVATE-GNOME-KEYRING-PKCS11-PROTOCOL-V-1"
	rpcHeaderBytes  = 12
	maxMessageBytes = 1 << 16
	// maxValueBytes is the size of each buffer that the client offers.
	maxValueBytes = 1024
)

var errMalformedResponse = errors.New("malformed response")

// returnValue is a CK_RV other than CKR_OK.
type returnValue uint64

const (
	returnPINIncorrect        returnValue = 0xa0
	returnPINInvalid          returnValue = 0xa1
	returnPINLengthRange      returnValue = 0xa2
	returnUserAlreadyLoggedIn returnValue = 0x100
)

func (v returnValue) Error() string { return fmt.Sprintf("PKCS #11 return value %#x", uint64(v)) }

type rpcClient struct {
	connection net.Conn
	version    byte
	// sequence is echoed by each response.
	sequence uint32
}

// attribute is an encoded CK_ATTRIBUTE.
type attribute []byte

func encodeUint32(value int) []byte    { return binary.BigEndian.AppendUint32(nil, uint32(value)) }
func encodeUlong(value uint64) []byte  { return binary.BigEndian.AppendUint64(nil, value) }
func encodeCounted(data []byte) []byte { return append(encodeUint32(len(data)), data...) }
func encodeArray(data []byte) []byte   { return append([]byte{1}, encodeCounted(data)...) }

func newAttribute(attributeType, length int, encodedValue []byte) attribute {
	return slices.Concat(encodeUint32(attributeType), []byte{1}, encodeUint32(length), encodedValue)
}

func newUlongAttribute(attributeType int, value uint64) attribute {
	return newAttribute(attributeType, 8, encodeUlong(value))
}

func newBytesAttribute(attributeType int, value []byte) attribute {
	return newAttribute(attributeType, len(value), encodeCounted(value))
}

func newBooleanAttribute(attributeType int, value bool) attribute {
	if value {
		return newAttribute(attributeType, 1, []byte{1})
	}
	return newAttribute(attributeType, 1, []byte{0})
}

func encodeTemplate(attributes ...attribute) []byte {
	return append(encodeUint32(len(attributes)), slices.Concat(attributes...)...)
}

func (c *rpcClient) encodeMechanism(mechanism int) []byte {
	if c.version >= rpcVersion {
		return encodeUint32(mechanism)
	}
	return binary.BigEndian.AppendUint32(encodeUint32(mechanism), math.MaxUint32)
}

func dialServer(socketPath string) (*rpcClient, error) {
	connection, err := dialSocket(socketPath)
	if err != nil {
		return nil, err
	}
	client, version := &rpcClient{connection: connection}, []byte{rpcVersion}
	_ = connection.SetDeadline(time.Now().Add(signatureTimeout)) // A closed connection fails the write.
	if _, err = connection.Write(version); err == nil {
		_, err = io.ReadFull(connection, version)
	}
	if client.version = version[0]; err == nil {
		_, err = client.invokeCall(callInitialize, encodeArray([]byte(rpcHandshake)), []byte{0}, encodeArray([]byte{0}))
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return client, nil
}

// invokeCall returns the encoded results.
func (c *rpcClient) invokeCall(function call, arguments ...[]byte) (cryptobyte.String, error) {
	timeout := 2 * signatureTimeout
	if function == callGenerateKeyPair {
		timeout = creationTimeout
	}
	c.sequence++
	body := slices.Concat(encodeUint32(int(function.id)), encodeCounted([]byte(function.signature)), slices.Concat(arguments...))
	_ = c.connection.SetDeadline(time.Now().Add(timeout)) // A closed connection fails the write.
	_, err := c.connection.Write(slices.Concat(encodeUint32(int(c.sequence)), encodeUint32(0), encodeCounted(body)))
	var results cryptobyte.String
	if err == nil {
		results, err = readResponse(c.connection, c.sequence, function)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", function.name, err)
	}
	return results, nil
}

func readResponse(reader io.Reader, sequence uint32, function call) (cryptobyte.String, error) {
	var header [rpcHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	optionBytes, bodyBytes := binary.BigEndian.Uint32(header[4:]), binary.BigEndian.Uint32(header[8:])
	if binary.BigEndian.Uint32(header[:]) != sequence || optionBytes > maxMessageBytes || bodyBytes > maxMessageBytes {
		return nil, errMalformedResponse
	}
	body := make(cryptobyte.String, optionBytes+bodyBytes)
	if _, err := io.ReadFull(reader, body); err != nil {
		return nil, err
	}
	var id uint32
	var failure uint64
	if !body.Skip(int(optionBytes)) || !body.ReadUint32(&id) || readCounted(&body) == nil {
		return nil, errMalformedResponse
	}
	if id == function.id {
		return body, nil
	}
	if id != 0 || !body.ReadUint64(&failure) {
		return nil, errMalformedResponse
	}
	return nil, returnValue(failure)
}

// readCounted returns nil if results is too short.
func readCounted(results *cryptobyte.String) (data []byte) {
	var length uint32
	if results.ReadUint32(&length) {
		results.ReadBytes(&data, int(length))
	}
	return data
}

// decodeHandles reads an array of CK_ULONG.
func decodeHandles(results cryptobyte.String) ([]uint64, error) {
	var isValid uint8
	var count uint32
	if !results.ReadUint8(&isValid) || isValid == 0 || !results.ReadUint32(&count) || uint64(count)*8 != uint64(len(results)) {
		return nil, errMalformedResponse
	}
	handles := make([]uint64, count)
	for index := range handles {
		results.ReadUint64(&handles[index])
	}
	return handles, nil
}

// decodeBytes reads a byte array that follows offset bytes, such as its validity flag.
func decodeBytes(results cryptobyte.String, offset int) ([]byte, error) {
	if results.Skip(offset) {
		if data := readCounted(&results); len(data) > 0 {
			return data, nil
		}
	}
	return nil, errMalformedResponse
}
