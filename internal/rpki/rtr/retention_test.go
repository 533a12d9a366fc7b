package rtr

import (
	"runtime"
	"testing"
	"weak"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestLatestUpdateKeepsNoEarlierOneAlive(t *testing.T) {
	server, address := startServer(t, ServerOptions{})
	server.Publish(createData(1))
	_, events := startClient(t, address, nil)
	firstKey := weak.Make(&testutil.ReceiveValue(t, testTimeout, events.updates).Keys.FindItems(createKey(1).KeyID)[0])
	for number := 2; number <= 5; number++ {
		server.Publish(createData(number))
		for !testutil.ReceiveValue(t, testTimeout, events.updates).Keys.HasID(createKey(number).KeyID) {
			continue // A periodic query has returned the previous data.
		}
	}
	runtime.GC()
	if firstKey.Value() != nil {
		t.Error("the keys of the first update are reachable after four later ones")
	}
}
