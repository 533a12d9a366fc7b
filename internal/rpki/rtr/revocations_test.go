package rtr

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
	"pathseal.example/pathseal/internal/revocation"
)

type recordingReceiver struct {
	cursor  revocation.Cursor
	records chan []*revocation.Record
}

func (r *recordingReceiver) GetRevocationCursor() revocation.Cursor { return r.cursor }

func (r *recordingReceiver) AddRevocations(records []*revocation.Record, next revocation.Cursor, _ clock.Remote) {
	r.cursor = next
	r.records <- records
}

func createRecords(numbers ...int) (records []*revocation.Record) {
	for _, number := range numbers {
		key := createKey(number)
		records = append(records, &revocation.Record{KeyID: key.KeyID, PublicKey: key.PublicKey, ExpiresAt: time.Unix(1e10, 0).UTC()})
	}
	return records
}

func TestSubscriberReceivesOnlyTheRecordsAfterItsCursorEvenWithoutData(t *testing.T) {
	federation := identitytest.NewFederation(t)
	server, address := startServer(t, ServerOptions{Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache")})
	log, _ := new(revocation.Log).AppendRecords(createRecords(1))
	receiver := &recordingReceiver{log.GetEnd(), make(chan []*revocation.Record, 8)}
	log, _ = log.AppendRecords(createRecords(2))
	server.SetRevocations(log)
	handler := newRecordingHandler()
	runInBackground(t, NewClient(ClientOptions{Address: address, Credentials: federation.IssueCredentials(1, identity.RoleRouter, "r1"),
		Cycle: time.Hour, Handler: handler, Revocations: receiver}).Run)
	require.Equal(t, createRecords(2), testutil.ReceiveValue(t, testTimeout, receiver.records))
	require.True(t, hasCode(testutil.ReceiveValue(t, testTimeout, handler.errors), CodeNoDataAvailable))

	log, _ = log.AppendRecords(createRecords(3))
	server.SetRevocations(log)
	require.Equal(t, createRecords(3), testutil.ReceiveValue(t, testTimeout, receiver.records))

	log, _ = log.AppendRecords(createRecords(4))
	data := createData(5)
	data.Revocations = log
	data.RetiredKeys = []RetiredKey{createRetiredKey(4)}
	server.Publish(data)
	update := testutil.ReceiveValue(t, testTimeout, handler.updates)
	require.Len(t, receiver.records, 1, "the record precedes the update")
	require.True(t, update.HasRevocations)
	require.Empty(t, update.RetiredKeys)
}

func TestPreviousReleaseReceivesRetiredKeysInsteadOfRecords(t *testing.T) {
	federation := identitytest.NewFederation(t)
	server, address := startServer(t, ServerOptions{Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache")})
	log, _ := new(revocation.Log).AppendRecords(createRecords(1))
	data := createData()
	data.Revocations = log
	data.RetiredKeys = []RetiredKey{createRetiredKey(1)}
	server.Publish(data)
	tlsConfig := federation.IssueCredentials(1, identity.RoleRouter, "r1").NewClientConfig(identity.AcceptAny)
	tlsConfig.NextProtos = []string{previousProtocol}
	router := dialServer(t, address, 1, tlsConfig)
	router.addPDU(typeResetQuery, 0)
	router.expectPDUs(typeCacheResponse, typeAttestation, typeViewStatus, typeRetiredKey, typeEndOfData)
}

func FuzzRevocationPDUs(f *testing.F) {
	output := encoder{version: 1}
	output.addRevocations(createRecords(1, 2), revocation.Cursor{Length: 2}, time.Unix(1e9, 0))
	f.Add(output.buffer)
	f.Fuzz(func(t *testing.T, input []byte) {
		transport, _ := openMemoryStream(t, input, true)
		receiver := &recordingReceiver{records: make(chan []*revocation.Record, len(input))}
		session := clientSession{stream: transport, version: 1, isSubscribed: true,
			client: NewClient(ClientOptions{Handler: invariantHandler{t}, Revocations: receiver})}
		require.NoError(t, session.sendErrorReport(1, session.pollCache()))
	})
}

// clockReceiver passes on whether each PDU has stated the repository's time.
type clockReceiver chan bool

func (clockReceiver) GetRevocationCursor() revocation.Cursor { return revocation.Cursor{} }

func (r clockReceiver) AddRevocations(_ []*revocation.Record, _ revocation.Cursor, repositoryClock clock.Remote) {
	r <- repositoryClock.IsSet()
}

func TestCacheThatLacksTheRepositorysTimeStatesNone(t *testing.T) {
	federation := identitytest.NewFederation(t)
	for _, repositoryTime := range []time.Time{{}, time.Now()} {
		server, address := startServer(t, ServerOptions{
			Credentials: federation.IssueCredentials(1, identity.RoleCache, "cache"), GetRepositoryTime: func() time.Time { return repositoryTime },
		})
		log, _ := new(revocation.Log).AppendRecords(createRecords(1))
		server.SetRevocations(log)
		receiver := make(clockReceiver, 8)
		runInBackground(t, NewClient(ClientOptions{Address: address, Credentials: federation.IssueCredentials(1, identity.RoleRouter, "r1"),
			Cycle: time.Hour, Handler: newRecordingHandler(), Revocations: receiver}).Run)
		require.Equal(t, !repositoryTime.IsZero(), testutil.ReceiveValue(t, testTimeout, (chan bool)(receiver)))
	}
}

func TestRevocationsHaveTheRepositorysTimeOnlyIfTheRouterAsks(t *testing.T) {
	session := serverSession{server: &Server{options: ServerOptions{GetRepositoryTime: time.Now}}}
	records := createRecords(1)
	for flags, timeLength := range []int{0, 8} {
		var subscription, output encoder
		subscription.addSubscription(revocation.Cursor{}, 0)
		subscription.buffer[3] = byte(flags)
		session.handleSubscription(subscription.buffer)
		output.addRevocations(records, revocation.Cursor{}, session.getRepositoryTime())
		require.Equal(t, revocation.AppendRecords(nil, records), output.buffer[headerLength+cursorLength+timeLength:])
	}
}
