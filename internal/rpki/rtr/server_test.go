package rtr

import (
	"bufio"
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki/roa"
)

func TestNoDataAvailableUntilFirstPublish(t *testing.T) {
	server, address := startServer(t, ServerOptions{})
	router := dialServer(t, address, 1, nil)
	router.addPDU(typeResetQuery, 0)
	router.expectError(CodeNoDataAvailable)
	router.addPDU(typeSerialQuery, 0, 0)
	router.expectError(CodeNoDataAvailable)
	server.Publish(createData(1))
	router.expectPDUs(typeSerialNotify)
	router.addPDU(typeResetQuery, 0)
	router.expectPDUs(typeCacheResponse, typeIPv4Prefix, typeRouterKey, typeEndOfData)
}

func TestRevokingOnlyKeyYieldsWithdrawal(t *testing.T) {
	server, address := startServer(t, ServerOptions{})
	server.Publish(Data{Keys: []Key{createKey(1)}})
	server.Publish(createData())
	router := dialServer(t, address, 1, nil)
	router.addPDU(typeSerialQuery, 0, 0)
	change, _ := parseRouterKey(router.expectPDUs(typeCacheResponse, typeRouterKey, typeEndOfData)[1])
	if expected := (keyChange{Item: createKey(1), Withdraw: true}); change != expected {
		t.Errorf("change is %+v, expected %+v", change, expected)
	}
	router.addPDU(typeResetQuery, 0)
	router.expectPDUs(typeCacheResponse, typeEndOfData)
}

func TestStandardSessionGetsNoStaleData(t *testing.T) {
	server, address := startServer(t, ServerOptions{})
	data := createData(1)
	data.ReadAt -= 2 * server.options.Cycle
	server.Publish(data)
	router := dialServer(t, address, 1, nil)
	router.addPDU(typeResetQuery, 0)
	router.expectError(CodeNoDataAvailable)
	router.addPDU(typeResetQuery, 0)
	router.expectError(CodeNoDataAvailable)
	server.Publish(createData(1))
	router.expectPDUs(typeSerialNotify)
}

func TestStaleServerSendsARevocationOnceWithoutExtendingTheExpiry(t *testing.T) {
	server, address := startServer(t, ServerOptions{SessionID: 7})
	data := createData(1, 2, 3)
	data.ReadAt -= 2 * server.options.Cycle
	server.Publish(data)
	router := dialServer(t, address, 1, nil)
	data.Keys = data.Keys[:2]
	data.Revocations = &revocation.Log{}
	server.Publish(data)
	router.addPDU(typeSerialQuery, 7, 0)
	router.expectError(CodeNoDataAvailable)

	records, _ := revocation.Set{}.AddRecords([]*revocation.Record{{KeyID: data.Keys[1].KeyID}})
	data.Keys, data.Revocations = data.Keys[:1], &revocation.Log{Set: records}
	server.Publish(data)
	router.addPDU(typeSerialQuery, 7, 1)
	expireInterval := time.Duration(router.expectPDUs(typeCacheResponse, typeRouterKey, typeEndOfData)[2].getUint32(20)) * time.Second
	if limit := expireSeconds*time.Second - 2*server.options.Cycle; expireInterval > limit {
		t.Errorf("Expire Interval is %s, expected at most %s", expireInterval, limit)
	}
	router.addPDU(typeSerialQuery, 7, 2)
	router.expectError(CodeNoDataAvailable)
}

func TestStaleServerAnswersAResetQueryOnlyToWithdrawARevokedKey(t *testing.T) {
	server, address := startServer(t, ServerOptions{SessionID: 7})
	data := createData(1, 2, 3)
	data.ReadAt -= 2 * server.options.Cycle
	data.ROAs, data.Revocations = nil, &revocation.Log{}
	server.Publish(data)
	revokeLastKey := func() {
		last := len(data.Keys) - 1
		data.Revocations, _ = data.Revocations.AppendRecords([]*revocation.Record{{KeyID: data.Keys[last].KeyID}})
		data.Keys = data.Keys[:last]
		server.Publish(data)
	}
	expectNoData := func(router *scriptedPeer) {
		router.addPDU(typeResetQuery, 0)
		router.expectError(CodeNoDataAvailable)
	}
	router := dialServer(t, address, 1, nil)
	router.addPDU(typeSerialQuery, 7, 0)
	router.expectError(CodeNoDataAvailable)
	revokeLastKey()
	expectNoData(dialServer(t, address, 1, nil))
	router.addPDU(typeResetQuery, 0)
	endOfData := router.expectPDUs(typeCacheResponse, typeRouterKey, typeRouterKey, typeEndOfData)[3]
	require.Less(t, endOfData.getUint32(20), uint32(expireSeconds))
	expectNoData(router)

	revokeLastKey()
	reconnected := dialServer(t, address, 1, nil)
	reconnected.addPDU(typeResetQuery, 0)
	reconnected.expectPDUs(typeCacheResponse, typeRouterKey, typeEndOfData)
	expectNoData(reconnected)
}

func TestStaleServerWithdrawsAKeyAfterAReconnectionBeforeTheFirstResetQuery(t *testing.T) {
	server, address := startServer(t, ServerOptions{SessionID: 7})
	data := createData(1, 2)
	data.ReadAt -= 2 * server.options.Cycle
	data.ROAs, data.Revocations = nil, &revocation.Log{}
	server.Publish(data)
	router := dialServer(t, address, 1, nil)
	router.addPDU(typeSerialQuery, 7, 0)
	router.expectError(CodeNoDataAvailable)
	router.addPDU(typeCacheReset, 0) // The server ends the session, since this is not a request.
	router.expectError(CodeInvalidRequest)

	data.Revocations, _ = data.Revocations.AppendRecords([]*revocation.Record{{KeyID: data.Keys[1].KeyID}})
	data.Keys = data.Keys[:1]
	server.Publish(data)
	reconnected := dialServer(t, address, 1, nil)
	reconnected.addPDU(typeResetQuery, 0)
	reconnected.expectPDUs(typeCacheResponse, typeRouterKey, typeEndOfData)
}

func TestForeignSessionOrUnknownSerialGetsNoDelta(t *testing.T) {
	server, address := startServer(t, ServerOptions{SessionID: 7, FirstSerial: math.MaxUint32})
	server.Publish(createData(1))
	server.Publish(createData(1, 2))
	router := dialServer(t, address, 1, nil)
	for _, query := range [][2]uint32{{8, math.MaxUint32}, {7, math.MaxUint32 - 1}, {7, 1}} {
		router.addPDU(typeSerialQuery, uint16(query[0]), query[1])
		router.expectPDUs(typeCacheReset)
	}
	router.addPDU(typeSerialQuery, 7, math.MaxUint32)
	if serial := router.expectPDUs(typeCacheResponse, typeIPv4Prefix, typeRouterKey, typeEndOfData)[3].getSerial(); serial != 0 {
		t.Errorf("serial after 2^32-1 is %d, expected 0", serial)
	}
	router.addPDU(typeSerialQuery, 8, 0)
	router.expectError(CodeCorruptData)
}

// applyResponse applies one response to a set of encoded payloads, strictly in order.
func applyResponse(t *testing.T, router *scriptedPeer, records map[any]bool) {
	router.expectPDUs(typeCacheResponse)
	for {
		message, err := router.readPDU()
		require.NoError(t, err)
		var record any
		var withdraw bool
		switch message.getType() {
		case typeEndOfData:
			return
		case typeRouterKey:
			change, _ := parseRouterKey(message)
			record, withdraw = change.Item, change.Withdraw
		default:
			change, err := parsePrefix(message)
			require.NoError(t, err)
			record, withdraw = change.Item, change.Withdraw
		}
		if records[record] != withdraw {
			t.Fatalf("record %v: withdraw is %t, but present is %t", record, withdraw, records[record])
		}
		records[record] = true
		if withdraw {
			delete(records, record)
		}
	}
}

func TestDeltaFromEveryRetainedSerial(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		server, address := startServer(t, ServerOptions{FirstSerial: math.MaxUint32 - 20})
		numbersBySerial := map[uint32][]int{}
		var numbers []int
		for range 50 {
			numbers = random.Perm(12)[:random.IntN(12)]
			data := createData(slices.Concat(numbers, numbers[:len(numbers)/2])...)
			for index := range data.Keys {
				data.Keys[index].ExpiresAt = time.Unix(1+random.Int64N(2), 0)
			}
			server.Publish(data)
			numbersBySerial[server.current.Load().serial] = numbers
		}
		router := dialServer(t, address, 1, nil)
		for serial, earlierNumbers := range numbersBySerial {
			records := map[any]bool{}
			for _, number := range earlierNumbers {
				records[createKey(number)], records[createPayload(number)] = true, true
			}
			router.addPDU(typeSerialQuery, 0, serial)
			applyResponse(t, router, records)
			isMissing := func(number int) bool { return !records[createKey(number)] || !records[createPayload(number)] }
			if len(records) != 2*len(numbers) || slices.ContainsFunc(numbers, isMissing) {
				t.Fatalf("seed %d: delta from serial %d gives %v, expected numbers %v", seed, serial, records, numbers)
			}
		}
	}
}

func TestTwoCertificatesGiveOneKey(t *testing.T) {
	server, address := startServer(t, ServerOptions{})
	shortLived, longLived := createKey(1), createKey(1)
	shortLived.ExpiresAt, longLived.ExpiresAt = time.Unix(100, 0), time.Unix(200, 0)
	data := createData()
	data.Keys = []Key{shortLived, longLived}
	server.Publish(data)
	if keys := server.GetData().Keys; len(keys) != 1 || keys[0].ExpiresAt.Unix() != 200 {
		t.Errorf("keys are %+v, expected one key with the later expiry", keys)
	}
	data.Keys = []Key{shortLived}
	server.Publish(data)
	router := dialServer(t, address, 1, nil)
	router.addPDU(typeSerialQuery, 0, 0)
	router.expectPDUs(typeCacheResponse, typeEndOfData)
}

func TestRouterKeyEncoding(t *testing.T) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader)
	require.NoError(t, err)
	keyInfo, err := x509.MarshalPKIXPublicKey(private.Public())
	require.NoError(t, err)
	point, err := private.PublicKey.Bytes()
	require.NoError(t, err)
	key := Key{KeyID: model.KeyID{ASN: 0x01020304, SKI: model.SKI{9}}, PublicKey: [65]byte(point)}
	for flags, withdraw := range []bool{true, false} {
		output := encoder{version: 1}
		output.addRouterKey(keyChange{Item: key, Withdraw: withdraw})
		expected := slices.Concat([]byte{1, 9, byte(flags), 0, 0, 0, 0, 123}, key.SKI[:], []byte{1, 2, 3, 4}, keyInfo)
		if !bytes.Equal(output.buffer, expected) {
			t.Errorf("PDU is %x, expected %x", output.buffer, expected)
		}
	}
}

func TestVersionZeroGetsNoRouterKey(t *testing.T) {
	server, address := startServer(t, ServerOptions{})
	server.Publish(createData(5))
	router := dialServer(t, address, 0, nil)
	router.addPDU(typeResetQuery, 0)
	if endOfData := router.expectPDUs(typeCacheResponse, typeIPv6Prefix, typeEndOfData)[2]; endOfData.getVersion() != 0 ||
		len(endOfData) != 12 {
		t.Errorf("End of Data is %x, expected 12 bytes of version 0", endOfData)
	}
	router.version = 1
	router.addPDU(typeResetQuery, 0)
	router.expectError(CodeUnexpectedVersion)
}

func TestTLSSessionWithoutALPNGetsNoExtension(t *testing.T) {
	federation := identitytest.NewFederation(t)
	server, address := startServer(t, ServerOptions{Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache")})
	data := createData(1)
	data.Keys[0].ExpiresAt = time.Now()
	server.Publish(data)
	server.SetProbes([]api.Probe{{ProbeRound: 1}})
	router := dialServer(t, address, 1, federation.IssueCredentials(1, identity.RoleRouter, "r1").NewClientConfig(identity.AcceptAny))
	router.addPDU(typeResetQuery, 0)
	router.expectPDUs(typeCacheResponse, typeIPv4Prefix, typeRouterKey, typeEndOfData)
	router.addPDU(typeRefreshRequest, 0)
	router.expectError(CodeUnsupportedPDUType)
}

func TestServerRefusesInvalidRequests(t *testing.T) {
	_, address := startServer(t, ServerOptions{})
	for request, expected := range map[string]ErrorCode{
		"\x03\x02\x00\x00\x00\x00\x00\x08": CodeUnsupportedVersion,
		"\x01\x02\x00\x00\xff\xff\xff\xff": CodeCorruptData,
		"\x01\x02\x00\x00\x00\x00\x00\x00": CodeCorruptData,
		"\x01\x05\x00\x00\x00\x00\x00\x08": CodeUnsupportedPDUType,
		"\x01\xc4\x00\x00\x00\x00\x00\x08": CodeUnsupportedPDUType,
		"\x01\x03\x00\x00\x00\x00\x00\x08": CodeInvalidRequest,
	} {
		router := dialServer(t, address, 1, nil)
		router.addBytes([]byte(request)...)
		router.expectError(expected)
	}
}

func TestOnlyAClientReadsTheBodyOfATrustUpdate(t *testing.T) {
	header := binary.BigEndian.AppendUint32([]byte{1, byte(typeTrustUpdate), 0, 0}, headerLength+identity.MaxTrustUpdateBytes)
	server := pduReader{input: bufio.NewReader(bytes.NewReader(header)), extended: true, isServer: true}
	_, err := server.readPDU()
	require.True(t, hasCode(err, CodeInvalidRequest), err)
	client := pduReader{input: bufio.NewReader(bytes.NewReader(header)), extended: true}
	_, err = client.readPDU()
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)

	binary.BigEndian.PutUint32(header[4:], headerLength+identity.MaxTrustUpdateBytes+1)
	client = pduReader{input: bufio.NewReader(bytes.NewReader(header)), extended: true}
	_, err = client.readPDU()
	require.True(t, hasCode(err, CodeCorruptData), err)
}

func TestHistoryIsBounded(t *testing.T) {
	server := NewServer(ServerOptions{})
	for number := range 2 * maxHistorySerialCount {
		server.Publish(createData(number))
	}
	if count := len(server.current.Load().history); count != maxHistorySerialCount {
		t.Errorf("history has %d deltas, expected %d", count, maxHistorySerialCount)
	}
	server.Publish(Data{ROAs: createTable(2 * maxHistoryChangeCount)})
	if count := len(server.current.Load().history); count != 0 {
		t.Errorf("history has %d deltas after an oversize change, expected 0", count)
	}
}

func createTable(payloadCount int) *roa.Table {
	return roa.NewTable(func(yield func(roa.Payload) bool) {
		for number := 0; number < payloadCount && yield(createPayload(number)); {
			number++
		}
	})
}
