package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"syscall"
)

// describedError has a message for an operator in place of that of its cause.
type describedError struct {
	message string
	cause   error
}

func (e describedError) Error() string { return e.message }

func (e describedError) Unwrap() error { return e.cause }

// describeTransportError rewords err if it is a failure to exchange a request with server. It returns any other err unchanged.
func describeTransportError(server string, err error) error {
	var (
		errno      syscall.Errno
		dnsErr     *net.DNSError
		requestErr *url.Error
		reason     string
	)
	isRequestErr := errors.As(err, &requestErr)
	switch {
	case errors.As(err, &dnsErr):
		reason = "the host name cannot be resolved"
	case errors.Is(err, context.DeadlineExceeded), isRequestErr && requestErr.Timeout():
		reason = "the request timed out"
	case errors.As(err, &errno):
		reason = errno.Error()
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		reason = "the connection was closed"
	case isRequestErr:
		reason = requestErr.Err.Error()
	default:
		return err
	}
	return describedError{fmt.Sprintf("no answer from %s: %s", server, reason), err}
}
