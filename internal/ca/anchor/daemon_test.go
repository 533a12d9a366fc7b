package anchor

import (
	"log/slog"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

func TestBlockedChangeOfTheDirectoryTimesOutAndKeepsTheLock(t *testing.T) {
	t.Parallel()
	a := newOfflineDaemon(t)
	released := make(chan error)
	results := make(chan bool, 1)
	go func() { results <- a.changeDirectory(func() error { return <-released }) }()
	require.False(t, testutil.ReceiveValue(t, 30*time.Second, results))
	require.Equal(t, alarmMembersNotSaved, a.Daemon.Alarms.List()[0].Code)
	changeNothing := func() bool { return a.changeDirectory(func() error { return nil }) }
	require.False(t, changeNothing())
	close(released)
	testutil.WaitUntil(t, time.Minute, "the lock is released", changeNothing)
}

// newOfflineDaemon allocates the unexported part of a ca.Node too, which otherwise only a running CA has.
func newOfflineDaemon(t *testing.T) *anchorDaemon {
	node := &ca.Node{Daemon: &daemon.Daemon{Alarms: daemon.NewAlarms(slog.New(slog.DiscardHandler))}}
	field := reflect.ValueOf(node).Elem().FieldByName("process")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.New(field.Type().Elem()))
	node.Settings = &ca.Config{KeyFile: config.Path(filepath.Join(t.TempDir(), ca.KeyFileName))}
	return &anchorDaemon{Node: node}
}
