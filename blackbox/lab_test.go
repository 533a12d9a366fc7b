//go:build blackbox

package blackbox

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestReadSigningKeyWaitsForTheNextKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directory = "nodes/router-origin/data"
		l := &lab{test: t, directory: t.TempDir()}
		l.requireSuccess(os.MkdirAll(filepath.Join(l.directory, "lab", directory), 0o700))
		l.writeFile(directory+"/signing-keys.json", `{"private_keys": null}`)
		var readKey *ecdsa.PrivateKey
		l.startTask(&l.clients, func() { readKey = l.readSigningKey("origin") })
		time.Sleep(pollInterval / 2)
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		l.requireSuccess(err)
		der, err := x509.MarshalPKCS8PrivateKey(key)
		l.requireSuccess(err)
		content, err := json.Marshal(map[string][][]byte{"private_keys": {der}})
		l.requireSuccess(err)
		l.writeFile(directory+"/signing-keys.json", string(content))
		l.clients.Wait()
		if readKey == nil || !key.Equal(readKey) {
			t.Error("readSigningKey did not return the delivered key")
		}
	})
}

// errorCounter counts calls of Errorf instead of failing the test.
type errorCounter struct {
	testing.TB
	errorCount int
}

func (e *errorCounter) Errorf(string, ...any) { e.errorCount++ }

func TestPanicInATaskFailsOnlyItsTest(t *testing.T) {
	counter := &errorCounter{TB: t}
	l := &lab{test: counter}
	l.startTask(&l.clients, func() { panic("injected") })
	l.clients.Wait()
	if counter.errorCount != 1 {
		t.Errorf("%d errors, expected 1", counter.errorCount)
	}
}
