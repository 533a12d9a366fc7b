package reverse

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// dialTimeout is short, so that the kernel's growing interval between SYNs does not delay the end of an outage.
	dialTimeout    = 3 * time.Second
	upgradeTimeout = 30 * time.Second
	maxHeaderBytes = 64 << 10
)

// DialerOptions configures a Dialer.
type DialerOptions struct {
	Credentials *identity.Credentials
	// Handler serves the CA's requests. Their TLS field has the CA's certificate.
	Handler http.Handler
	Logger  *slog.Logger
	Cycle   time.Duration
	// DataDirectory is optional. It lets a CA notice a copy of Credentials that has connected while the router was stopped.
	DataDirectory Instance
	// ObserveOutages receives, whenever they change, the errors of the addresses that have had no connection for a cycle.
	ObserveOutages func(error)
}

// Dialer keeps one connection to each of a network's CAs, active or standby. It is safe for concurrent use.
type Dialer struct {
	options   DialerOptions
	changed   chan struct{}
	instances instances

	mutex     sync.Mutex
	addresses []string
	outages   map[string]error
}

// NewDialer returns a Dialer without addresses.
func NewDialer(options DialerOptions) *Dialer {
	return &Dialer{
		options: options, changed: make(chan struct{}, 1), instances: instances{newInstance(), options.DataDirectory},
		outages: map[string]error{},
	}
}

// SetAddresses replaces the CAs' addresses. The connections to those that stay are kept.
func (d *Dialer) SetAddresses(addresses []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addresses = addresses
	notify.Send(d.changed)
}

// ListAddresses returns the argument of SetAddresses.
func (d *Dialer) ListAddresses() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.addresses
}

// Run maintains the connections until ctx ends.
func (d *Dialer) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	cancelByAddress := map[string]context.CancelFunc{}
	for {
		select {
		case <-d.changed:
		case <-ctx.Done():
			return nil
		}
		d.mutex.Lock()
		addresses := d.addresses
		d.mutex.Unlock()
		for address, cancel := range cancelByAddress {
			if !slices.Contains(addresses, address) {
				cancel()
				delete(cancelByAddress, address)
			}
		}
		for _, address := range addresses {
			if cancelByAddress[address] == nil {
				addressContext, cancel := context.WithCancel(ctx)
				cancelByAddress[address] = cancel
				group.Go(func() { d.maintainConnection(addressContext, address) })
			}
		}
	}
}

func (d *Dialer) setOutage(address string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		d.outages[address] = err
	} else {
		delete(d.outages, address)
	}
	var errs []error
	for _, address := range slices.Sorted(maps.Keys(d.outages)) {
		errs = append(errs, fmt.Errorf("%s: %w", address, d.outages[address]))
	}
	d.options.ObserveOutages(errors.Join(errs...))
}

// computePingTimeout is both the idle time before a ping and the wait for its answer. The active CA calls more often.
func (d *Dialer) computePingTimeout() time.Duration {
	return min(max(d.options.Cycle/2, redialTimeout), 12*time.Second)
}

func (d *Dialer) maintainConnection(ctx context.Context, address string) {
	defer d.setOutage(address, nil)
	logger := d.options.Logger.With("address", address)
	backOff := retry.NewBackOff(d.computePingTimeout())
	disconnectedAt, isFailureLogged := time.Now(), false
	for ctx.Err() == nil {
		connection, certificate, err := d.openConnection(ctx, address)
		if err == nil {
			d.setOutage(address, nil)
			logger.Info("connected to the CA")
			connectedAt := time.Now()
			logger.Info("disconnected from the CA", "reason", d.serveConnection(ctx, connection, certificate))
			if disconnectedAt, isFailureLogged = time.Now(), false; disconnectedAt.Sub(connectedAt) > maxRedialDelay {
				backOff.Reset()
			}
		} else if outage := time.Since(disconnectedAt); outage > d.options.Cycle {
			d.setOutage(address, err)
		} else if outage > redialTimeout && !isFailureLogged {
			isFailureLogged = true
			logger.Warn("cannot connect to the CA", "error", err)
		}
		delay := backOff.NextBackOff()
		if httpapi.GetStatus(err)/100 != 4 { // Only a refusal is worth a longer delay.
			delay = min(delay, maxRedialDelay)
		}
		clock.Sleep(ctx, delay)
	}
}

// openConnection also returns the certificate that the handshake has presented, which may have been replaced during the dial.
func (d *Dialer) openConnection(ctx context.Context, address string) (_ *upgradedConnection, certificate []byte, err error) {
	plain, err := host.Dial(ctx, &net.Dialer{Timeout: dialTimeout}, address)
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, upgradeTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { _ = plain.Close() })
	defer func() {
		if !stopClosing() {
			err = context.Cause(ctx)
		} else if err != nil {
			_ = plain.Close()
		}
	}()
	asn := d.options.Credentials.Identity().ASN
	settings := d.options.Credentials.NewClientConfig(identity.AcceptRole(asn, identity.RoleCA))
	settings.ServerName = identity.FormatServerName(asn)
	selectCertificate := settings.GetClientCertificate
	settings.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		selected, err := selectCertificate(request)
		if err == nil {
			certificate = selected.Certificate[0]
		}
		return selected, err
	}
	secured := tls.Client(plain, settings)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+Path, nil)
	if err != nil {
		return nil, nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {protocolName}}
	d.instances.writeHeaders(request.Header)
	if err := request.Write(secured); err != nil {
		return nil, nil, err
	}
	reader := bufio.NewReader(http.MaxBytesReader(nil, secured, maxHeaderBytes))
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, nil, httpapi.ReadError(response)
	}
	buffered, _ := reader.Peek(reader.Buffered())
	return newUpgradedConnection(secured, secured.ConnectionState(), buffered), certificate, nil
}

// serveConnection returns the reason for which connection has ended.
func (d *Dialer) serveConnection(ctx context.Context, connection *upgradedConnection, certificate []byte) error {
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.TLS = &connection.state
			d.options.Handler.ServeHTTP(writer, request)
		}),
		Protocols:         newProtocols(),
		HTTP2:             &http.HTTP2Config{SendPingTimeout: d.computePingTimeout(), PingTimeout: d.computePingTimeout()},
		ReadHeaderTimeout: upgradeTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(d.options.Logger.Handler(), slog.LevelDebug),
	}
	_ = server.Serve(&singleListener{connection: connection}) // It returns once a goroutine serves connection.
	defer func() { _ = connection.Close() }()
	return connection.waitForEnd(ctx, d.options.Credentials, certificate)
}

// singleListener accepts one existing connection, and then fails.
type singleListener struct {
	connection net.Conn
	isAccepted bool
}

// Accept implements net.Listener.
func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.connection, nil
}

// Close implements net.Listener.
func (*singleListener) Close() error { return nil }

// Addr implements net.Listener.
func (l *singleListener) Addr() net.Addr { return l.connection.LocalAddr() }
