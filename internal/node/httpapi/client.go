package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/node/identity"
)

// MaxResponseBytes is the response limit of Get, Post and Do. Stream has none.
const MaxResponseBytes = 256 << 20

const (
	connectTimeout    = 30 * time.Second
	clientIdleTimeout = 90 * time.Second
)

// Client calls any number of servers and reuses connections. Each URL is
// "https://host:port/path" or "host:port/path". The caller's context is the only
// limit on a request's duration. It uses no proxy and follows no redirect.
type Client struct {
	// HTTP is the underlying client, for protocols other than JSON.
	HTTP *http.Client
	// GetTime is optional, and gives each request a Date header.
	GetTime func() time.Time
}

func dialServer(ctx context.Context, _, address string) (net.Conn, error) {
	return host.Dial(ctx, &net.Dialer{Timeout: connectTimeout}, address)
}

// NewClient returns a Client that talks to the servers that accept approves.
func NewClient(credentials *identity.Credentials, accept func(identity.Identity) bool) *Client {
	return &Client{HTTP: &http.Client{
		Transport: &renewingTransport{credentials: credentials, current: &http.Transport{
			DialContext:         dialServer,
			TLSClientConfig:     credentials.NewClientConfig(accept),
			TLSHandshakeTimeout: connectTimeout,
			IdleConnTimeout:     clientIdleTimeout,
			MaxIdleConnsPerHost: 16,
		}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// renewingTransport stops reusing connections when the certificate that they presented has been
// replaced. A busy connection would otherwise keep it until peers refuse it.
type renewingTransport struct {
	credentials *identity.Credentials

	mutex       sync.Mutex
	certificate []byte
	current     *http.Transport
}

func (t *renewingTransport) getCurrent() *http.Transport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if certificate := t.credentials.GetCertificate(); !bytes.Equal(certificate, t.certificate) {
		t.current.CloseIdleConnections()
		t.certificate = certificate
		t.current = t.current.Clone()
	}
	return t.current
}

// RoundTrip implements http.RoundTripper. It exchanges nothing with a server
// whose certificate has been revoked or has expired since the handshake.
func (t *renewingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: t.closeIfRevoked})
	response, err := t.getCurrent().RoundTrip(requestUploadProgress(request.WithContext(ctx)))
	if err != nil || response.TLS == nil {
		return response, err
	}
	checkServer := func() error { return t.credentials.CheckRevocation(*response.TLS) }
	if err := checkServer(); err != nil {
		_ = response.Body.Close()
		return nil, err
	}
	observeShedTerm(ctx, response)
	response.Body = checkedBody{response.Body, checkServer}
	return response, nil
}

// closeIfRevoked runs before a request is written. The request then fails, or moves to another connection.
func (t *renewingTransport) closeIfRevoked(info httptrace.GotConnInfo) {
	if connection, isTLS := info.Conn.(*tls.Conn); isTLS && t.credentials.CheckRevocation(connection.ConnectionState()) != nil {
		_ = connection.NetConn().Close()
	}
}

// checkedBody is a response body that fails once checkServer does.
type checkedBody struct {
	io.ReadCloser
	checkServer func() error
}

// Read implements io.Reader.
func (b checkedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if refusal := b.checkServer(); refusal != nil {
		return 0, refusal
	}
	return byteCount, err
}

// CloseIdleConnections is called by http.Client.CloseIdleConnections.
func (t *renewingTransport) CloseIdleConnections() { t.getCurrent().CloseIdleConnections() }

// GetTransport returns the transport, whose settings may be changed before the first request.
func (c *Client) GetTransport() *http.Transport {
	return c.HTTP.Transport.(*renewingTransport).getCurrent()
}

// Close closes the idle connections.
func (c *Client) Close() { c.HTTP.CloseIdleConnections() }

// Get decodes the JSON at url into output.
func (c *Client) Get(ctx context.Context, url string, output any) error {
	return c.Do(ctx, http.MethodGet, url, nil, output)
}

// Post sends input and decodes the response into output. Either may be nil.
func (c *Client) Post(ctx context.Context, url string, input, output any) error {
	return c.Do(ctx, http.MethodPost, url, input, output)
}

// Do is Post with any method. A status other than 2xx is returned as an *Error.
func (c *Client) Do(ctx context.Context, method, url string, input, output any) error {
	stream, err := c.Stream(ctx, method, url, input)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	body, err := io.ReadAll(http.MaxBytesReader(nil, stream, MaxResponseBytes))
	if err == nil && output != nil {
		err = json.Unmarshal(body, output)
	}
	if err != nil {
		return fmt.Errorf("read response of %s: %w", url, err)
	}
	return nil
}

// Stream returns the response body, which the caller must close. An input that
// is an io.Reader is sent unchanged; any other non-nil input is sent as JSON.
func (c *Client) Stream(ctx context.Context, method, url string, input any) (io.ReadCloser, error) {
	if !strings.HasPrefix(url, "https://") {
		if strings.HasPrefix(url, "http://") {
			return nil, fmt.Errorf("URL %q must use https", url)
		}
		url = "https://" + url
	}
	body, isReader := input.(io.Reader)
	isJSON := input != nil && !isReader
	if isJSON {
		encoded, err := json.Marshal(input)
		if err != nil {
			return nil, err
		}
		body = bytes.NewReader(encoded)
	}
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	if isJSON {
		request.Header.Set("Content-Type", "application/json")
	}
	if c.GetTime != nil {
		setDate(request.Header, c.GetTime())
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		defer func() { _ = response.Body.Close() }()
		return nil, ReadError(response)
	}
	return response.Body, nil
}
