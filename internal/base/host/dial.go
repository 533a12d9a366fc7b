package host

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// attemptDelay is the Connection Attempt Delay of RFC 8305 section 5. It also separates the queries to name servers.
	attemptDelay = 250 * time.Millisecond
	// maxNameServerCount is the number of entries of resolv.conf that the resolver uses.
	maxNameServerCount = 3
)

var errNameServerSkipped = errors.New("an earlier attempt queries this name server")

// dialName connects to the first address of a host name that answers, so a silent address or name server costs only attemptDelay.
func dialName(ctx context.Context, dialer *net.Dialer, name, port string) (net.Conn, error) {
	if dialer.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, dialer.Timeout)
		defer cancel()
	}
	addresses, err := raceAttempts(ctx, maxNameServerCount, func(ctx context.Context, index int) ([]net.IPAddr, error) {
		return newResolver(index).LookupIPAddr(ctx, name)
	}, func([]net.IPAddr) {})
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return raceAttempts(ctx, len(addresses), func(ctx context.Context, index int) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(addresses[index].String(), port))
	}, func(connection net.Conn) { _ = connection.Close() })
}

// splitHostName returns the parts of address, and whether its host is a name rather than an IP address.
func splitHostName(address string) (name, port string, isName bool) {
	name, port, _ = net.SplitHostPort(address)
	_, err := netip.ParseAddr(name)
	return name, port, name != "" && err != nil
}

// newResolver returns a resolver that passes over the first skipCount name servers.
func newResolver(skipCount int) *net.Resolver {
	var mutex sync.Mutex
	var skipped []string
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		mutex.Lock()
		if len(skipped) < skipCount && !slices.Contains(skipped, server) {
			skipped = append(skipped, server)
		}
		isSkipped := slices.Contains(skipped, server)
		mutex.Unlock()
		if isSkipped {
			return nil, errNameServerSkipped
		}
		return new(net.Dialer).DialContext(ctx, network, server)
	}}
}

// raceAttempts returns the first success of attemptCount attempts, or the error of attempt 0. Each starts after attemptDelay
// or a failure. discard receives the later successes. attemptCount must be positive.
func raceAttempts[T any](ctx context.Context, attemptCount int, attempt func(context.Context, int) (T, error), discard func(T)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	returned := make(chan struct{})
	defer close(returned)
	successes, failures := make(chan T), make(chan struct{}, attemptCount)
	errs := make([]error, attemptCount)
	for startedCount, failedCount := 0, 0; failedCount < attemptCount; {
		var delay <-chan time.Time
		if index := startedCount; index < attemptCount {
			startedCount++
			delay = time.After(attemptDelay)
			go func() {
				value, err := attempt(ctx, index)
				if errs[index] = err; err != nil {
					failures <- struct{}{}
					return
				}
				select {
				case successes <- value:
				case <-returned:
					discard(value)
				}
			}()
		}
		select {
		case value := <-successes:
			return value, nil
		case <-failures:
			failedCount++
		case <-delay:
		}
	}
	var zero T
	return zero, cmp.Or(errs...)
}
