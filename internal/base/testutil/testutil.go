// Package testutil owns the test helpers that testify lacks. Each stops the test when it fails.
package testutil

import (
	"fmt"
	"testing"
	"time"
)

// A poll interval is a tenth of the time waited so far, within these bounds.
const (
	minPollInterval = time.Millisecond
	maxPollInterval = 200 * time.Millisecond
)

// Must returns value, and panics unless err is nil. It takes no testing.TB, so that it can wrap
// a call with two results.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// WaitForSuccess polls check until it returns nil, for at most timeout.
func WaitForSuccess(t testing.TB, timeout time.Duration, check func() error) {
	t.Helper()
	startTime := time.Now()
	for err := check(); err != nil; err = check() {
		elapsed := time.Since(startTime)
		if elapsed > timeout {
			t.Fatalf("timeout after %s: %v", timeout, err)
		}
		time.Sleep(min(max(elapsed/10, minPollInterval), maxPollInterval))
	}
}

// WaitUntil polls condition until it is true, for at most timeout.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	WaitForSuccess(t, timeout, func() error {
		if condition() {
			return nil
		}
		return fmt.Errorf("expected that %s", description)
	})
}

// ReceiveValue returns the next value of channel, which must arrive within timeout.
func ReceiveValue[T any](t testing.TB, timeout time.Duration, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(timeout):
		t.Fatalf("received no %T within %s", value, timeout)
	}
	return value
}

// RequireNever polls condition for duration and fails the test if it becomes true. Unlike testify's Never, it calls
// condition on the test's goroutine, so no call runs after the test has stopped its processes.
func RequireNever(t testing.TB, duration, interval time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(duration); !condition(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			return
		}
	}
	t.Fatalf("unexpected within %s: %s", duration, description)
}
