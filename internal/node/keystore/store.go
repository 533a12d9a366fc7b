package keystore

import (
	"bytes"
	"crypto"
	"encoding/asn1"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/node/config"
)

const (
	maxPINBytes    = 4096
	dialRetryDelay = 2 * time.Millisecond
	hungTimeout    = 20 * time.Millisecond
	uriForms       = "pkcs11:token=LABEL?socket=PATH&pin-source=FILE or tpm:PATH[?pin-source=FILE]"
)

// device is a token or a TPM. Its methods are not called concurrently, and each ends within creationTimeout.
type device interface {
	// loadPublicKey returns nil if the key is missing and createsKey is false.
	loadPublicKey(name string, algorithm Algorithm, createsKey bool) (crypto.PublicKey, error)
	// signDigest returns a signature in the encoding of crypto.Signer.
	signDigest(name string, algorithm Algorithm, digest []byte) ([]byte, error)
}

// store serializes the operations on a device.
type store struct {
	uri    string
	device device
	// semaphore has an element while an operation runs, which may be longer than its caller waits.
	semaphore chan struct{}
	// isHung is set from a caller's timeout until the device next answers.
	isHung atomic.Bool
}

// stores maps each URI to its *store, so that the keys of a process share one login.
var stores sync.Map

func getStore(uri string) (*store, error) {
	parsed, err := parseURI(uri)
	if err != nil {
		return nil, err
	}
	shared, _ := stores.LoadOrStore(uri, &store{uri: uri, device: parsed, semaphore: make(chan struct{}, 1)})
	return shared.(*store), nil //nolint:forcetypeassert // Only this function adds values.
}

func parseURI(uri string) (device, error) {
	parsed, err := url.Parse(uri)
	if err != nil {
		return nil, config.InputErrorf("key store: %w", err)
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, config.InputErrorf("key store %q: %w", uri, err)
	}
	pinFile, socketPath := query.Get("pin-source"), query.Get("socket")
	escapedLabel, hasLabel := strings.CutPrefix(parsed.Opaque, "token=")
	label, err := url.PathUnescape(escapedLabel)
	parameters := strings.Join(slices.Sorted(maps.Keys(query)), " ")
	switch {
	case parsed.Scheme == "pkcs11" && hasLabel && err == nil && !strings.Contains(escapedLabel, ";") && parameters == "pin-source socket" &&
		filepath.IsAbs(socketPath) && filepath.IsAbs(pinFile):
		return &token{label: label, socketPath: socketPath, pinFile: pinFile}, nil
	case parsed.Scheme == "tpm" && parsed.Host == "" && filepath.IsAbs(parsed.Path) &&
		(parameters == "" || parameters == "pin-source" && filepath.IsAbs(pinFile)):
		return newTPM(parsed.Path, pinFile), nil
	}
	return nil, config.InputErrorf("key store is %q, expected %s, with absolute paths", uri, uriForms)
}

var areTimeoutsFixed atomic.Bool

// FixTimeouts is for a daemon. A process's first use of a key in a TPM generates it again, and by default waits for that. After this
// call it fails after the usual timeout, while the generation continues for the next attempt.
func FixTimeouts() { areTimeoutsFixed.Store(true) }

// runOperation waits at most timeout for the device and the result. A hung device gets hungTimeout, so that it stalls no event loop twice.
func runOperation[T any](s *store, timeout time.Duration, operation func() (T, error)) (result T, err error) {
	if s.isHung.Load() {
		timeout = hungTimeout
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	type outcome struct {
		result T
		err    error
	}
	finished := make(chan outcome, 1)
	for semaphore := s.semaphore; ; {
		select {
		case semaphore <- struct{}{}:
			semaphore = nil
			go func() {
				defer func() { <-s.semaphore }()
				result, err := operation()
				s.isHung.Store(errors.Is(err, os.ErrDeadlineExceeded))
				finished <- outcome{result, err}
			}()
		case done := <-finished:
			if done.err != nil { // The cause is not wrapped: a caller would take a missing socket for a missing file of its own.
				return result, fmt.Errorf("%w: %s: %s", ErrUnavailable, s.uri, done.err.Error())
			}
			return done.result, nil
		case <-timer.C:
			if device, isTPM := s.device.(*tpm); isTPM && !areTimeoutsFixed.Load() && device.isGenerating() {
				timer.Reset(signatureTimeout)
				continue
			}
			s.isHung.Store(true)
			return result, fmt.Errorf("%w: %s: it does not answer", ErrUnavailable, s.uri)
		}
	}
}

// errWrongPIN is not retried with the same PIN, because a device locks after a few attempts.
var errWrongPIN = errors.New("the PIN is wrong")

// readPIN returns the first line of path, in which spaces count. It refuses rejected, the last wrong PIN.
func readPIN(path string, rejected []byte) ([]byte, error) {
	text, err := config.ReadText(path, maxPINBytes)
	if err != nil {
		return nil, err
	}
	pin, _, _ := bytes.Cut(text, []byte("\n"))
	pin = bytes.TrimRight(pin, "\r")
	if len(pin) == 0 {
		return nil, fmt.Errorf("the first line of the PIN file %s is empty", path)
	}
	if bytes.Equal(pin, rejected) {
		return nil, newWrongPINError(path)
	}
	return pin, nil
}

func newWrongPINError(path string) error {
	return fmt.Errorf("%w in %s: expected it alone on the first line, where spaces count", errWrongPIN, path)
}

// dialSocket waits while the listener's queue is full. swtpm queues one connection.
func dialSocket(path string) (net.Conn, error) {
	for deadline := time.Now().Add(signatureTimeout); ; time.Sleep(dialRetryDelay) {
		connection, err := net.Dial("unix", path) //nolint:forbidigo,noctx // A store is a local device, which no lab simulates.
		if !errors.Is(err, syscall.EAGAIN) || time.Now().After(deadline) {
			return connection, err
		}
	}
}

func encodeECDSASignature(r, s []byte) ([]byte, error) {
	return asn1.Marshal(struct{ R, S *big.Int }{new(big.Int).SetBytes(r), new(big.Int).SetBytes(s)})
}
