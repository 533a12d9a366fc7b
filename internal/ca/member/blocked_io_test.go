package member

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/lease"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestBlockedEventLogFailsAndKeepsItsEvents(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { _, _ = reader.Close(), writer.Close() }()
	watchdog := time.AfterFunc(time.Minute, func() { _ = reader.Close() })
	defer watchdog.Stop()
	log := &eventLog{}
	log.file.Store(writer)
	actors := []string{strings.Repeat("a", 2<<20), "b"} // The first exceeds the capacity of the pipe.
	require.ErrorIs(t, log.appendEvents([]api.KeyEvent{{Actor: actors[0]}}), os.ErrDeadlineExceeded)
	require.Error(t, log.appendEvents([]api.KeyEvent{{Actor: actors[1]}}))
	decoder := json.NewDecoder(reader)
	for _, actor := range actors {
		var event api.KeyEvent
		require.NoError(t, decoder.Decode(&event))
		require.Len(t, event.Actor, len(actor))
		require.Eventually(t, func() bool { return !log.writer.IsBusy() }, time.Minute, time.Millisecond)
		require.NoError(t, log.appendEvents(nil))
	}
}

// grantingRepository grants every request for the lease.
type grantingRepository struct{}

func (grantingRepository) RequestLease(context.Context, api.LeaseRequest) (api.LeaseResponse, error) {
	return api.LeaseResponse{Granted: true, Version: 1}, nil
}

func (grantingRepository) SetLease(api.LeaseID) {}

func (grantingRepository) WatchConflicts() <-chan struct{} { return nil }

// createRecoveringHolder returns a member that has just gained the lease, and has read its routers after delay.
func createRecoveringHolder(t *testing.T, delay time.Duration) *member {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	m := &member{Node: newEmptyNode(), committed: make(chan struct{})}
	m.Lease = lease.NewRenewer("standby", lease.State{IsStandby: true})
	require.ErrorIs(t, m.Lease.Run(t.Context(), lease.Options{
		Repository: grantingRepository{}, Duration: time.Minute, GetKey: func() crypto.Signer { return key },
		ObserveResult: func(api.LeaseResponse, error) {},
	}), lease.ErrRoleChanged)
	time.AfterFunc(delay, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.recovered = true
		close(m.committed)
	})
	return m
}

func TestQueryWaitsUntilANewHolderHasReadItsRouters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := createRecoveringHolder(t, time.Second)
		isRecovered, err := awaitTakeover(m, func(*http.Request) (bool, error) { return m.recovered, nil })(&http.Request{})
		require.NoError(t, err)
		require.True(t, isRecovered)
	})
}

func TestRolloverListOfANewHolderWaitsForItsRouters(t *testing.T) {
	t.Parallel()
	credentials := identitytest.NewFederation(t).IssueCredentials(64500, identity.RoleCA, "ca")
	client := httpapi.NewClient(credentials, identity.AcceptAny)
	defer client.Close()
	m := createRecoveringHolder(t, 300*time.Millisecond)
	m.Daemon = &daemon.Daemon{Mux: httpapi.NewMux(credentials)}
	m.registerHandlers()
	listener := tls.NewListener(testutil.Must(net.Listen("tcp", "127.0.0.1:0")), credentials.NewServerConfig(true))
	go func() { _ = httpapi.Serve(t.Context(), listener, m.Daemon.Mux, slog.New(slog.DiscardHandler)) }()
	require.NoError(t, client.Get(t.Context(), listener.Addr().String()+api.PathRollovers, nil))
	require.True(t, readLocked(m, func() bool { return m.recovered }), "the response preceded the read-back")
}

// newEmptyNode allocates the unexported part of a ca.Node too, which otherwise only a running CA has.
func newEmptyNode() *ca.Node {
	node := &ca.Node{}
	field := reflect.ValueOf(node).Elem().FieldByName("instance")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.New(field.Type().Elem()))
	return node
}

func TestEventsReachTheFileWhileAnEarlierSaveIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, alarms := t.TempDir(), daemon.NewAlarms(slog.New(slog.DiscardHandler))
		settings := &ca.Config{Common: daemon.Common{DataDirectory: config.Path(directory)}}
		log := openEventLog(filepath.Join(directory, "events.jsonl"))
		blocked := &save{done: make(chan struct{})}
		s := &saver{file: ca.NewStateFile[json.RawMessage](settings, routersFileName, alarms, ""), events: log, alarms: alarms, last: blocked}
		saved := s.startSave([]byte("{}"), []api.KeyEvent{{Version: api.KeyEventVersion, Router: "r1"}})
		s.waitForAppend()
		require.Len(t, testutil.Must(log.readEvents()), 1)
		close(blocked.done)
		<-saved.done
		require.NoError(t, errors.Join(saved.err, log.closeFile()))
	})
}
