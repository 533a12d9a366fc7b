package anchor

import (
	"log/slog"
	"path/filepath"
	"reflect"
	"testing"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
)

// newOfflineDaemon allocates the unexported part of a ca.Node too, which otherwise only a running CA has.
func newOfflineDaemon(t *testing.T) *anchorDaemon {
	node := &ca.Node{Daemon: &daemon.Daemon{Alarms: daemon.NewAlarms(slog.New(slog.DiscardHandler))}}
	field := reflect.ValueOf(node).Elem().FieldByName("instance")
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.New(field.Type().Elem()))
	node.Settings = &ca.Config{KeyFile: config.Path(filepath.Join(t.TempDir(), ca.KeyFileName))}
	return &anchorDaemon{Node: node}
}
