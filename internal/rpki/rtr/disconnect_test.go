package rtr

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func TestOnlyTheUnannouncedEndOfADirectSessionIsADisconnect(t *testing.T) {
	federation := identitytest.NewFederation(t)
	reports, disconnects := make(chan api.RouterReport, 16), make(chan api.RouterReport, 16)
	server, address := startServer(t, ServerOptions{
		Credentials:  federation.IssueCredentials(0, identity.RoleCache, "backup"),
		OnReport:     func(report api.RouterReport) { reports <- report },
		OnDisconnect: func(report api.RouterReport) { disconnects <- report },
	})
	server.Publish(createData())
	startRouter := func(name string, dialRelay func() (net.Conn, error)) (stop func()) {
		credentials := federation.IssueCredentials(64500, identity.RoleRouter, name)
		client := NewClient(ClientOptions{
			Address: address, Credentials: credentials, Cycle: time.Hour, Handler: newRecordingHandler(), DialRelay: dialRelay,
		})
		client.SetReport(&api.RouterReport{Sequence: 7})
		ctx, cancel := context.WithCancel(t.Context())
		go client.Run(ctx)
		require.Equal(t, name, testutil.ReceiveValue(t, testTimeout, reports).Router)
		return cancel
	}
	waitForSessionCount := func(count int) {
		testutil.WaitUntil(t, testTimeout, "the session has ended", func() bool { return server.CountSessions() == count })
	}

	startRouter("relayed", func() (net.Conn, error) { return net.Dial("tcp", address) })()
	waitForSessionCount(0)

	tlsConfig := federation.IssueCredentials(64500, identity.RoleRouter, "timed-out").NewClientConfig(identity.AcceptAny)
	tlsConfig.NextProtos = []string{ExtensionProtocol}
	peer := dialServer(t, address, 1, tlsConfig)
	peer.addReport(&api.RouterReport{}, nil, 0)
	peer.expectPDUs()
	testutil.ReceiveValue(t, testTimeout, reports)
	transport := &stream{connection: peer.connection, writeTimeout: testTimeout, pduReader: pduReader{extended: true}}
	(&clientSession{stream: transport, client: &Client{}, version: 1}).announceTimeout(os.ErrDeadlineExceeded)
	require.NoError(t, peer.connection.Close())
	waitForSessionCount(0)

	stopFirst, stopSecond := startRouter("direct", nil), startRouter("direct", nil)
	stopFirst()
	waitForSessionCount(1)
	require.Empty(t, disconnects)
	stopSecond()
	last := testutil.ReceiveValue(t, testTimeout, disconnects)
	require.Equal(t, api.RouterReport{ASN: 64500, Router: "direct", Sequence: 7}, last)
}
