package httpapi

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"time"
)

const (
	// headerProgress asks for status 102 while the request's body arrives. The sender's own writes would only show that a buffer has room.
	headerProgress = "Pathseal-Progress"
	// A server reports progress after progressBytes, and at most once per minProgressInterval.
	progressBytes       = 64 << 10
	minProgressInterval = 50 * time.Millisecond
)

type uploadObserverKey struct{}

// WithUploadObserver returns a context whose requests call observeProgress while the server keeps receiving a large body.
// The server's handler must read that in its own goroutine. A server of an earlier release reports nothing.
func WithUploadObserver(ctx context.Context, observeProgress func()) context.Context {
	return context.WithValue(ctx, uploadObserverKey{}, observeProgress)
}

// requestUploadProgress returns request, or a copy that informs the observer of its context.
func requestUploadProgress(request *http.Request) *http.Request {
	observeProgress, isObserved := request.Context().Value(uploadObserverKey{}).(func())
	if !isObserved || request.ContentLength <= progressBytes {
		return request
	}
	request = request.Clone(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			observeProgress()
			return nil
		},
	}))
	request.Header.Set(headerProgress, "1")
	return request
}

// reportUploadProgress returns request, or a copy that reports its progress to an authenticated client which has asked for that.
func reportUploadProgress(writer http.ResponseWriter, request *http.Request) *http.Request {
	if request.Header.Get(headerProgress) == "" || GetCaller(request).Role == "" {
		return request
	}
	reporting := *request
	reporting.Body = &progressBody{ReadCloser: request.Body, writer: writer, remainingBytes: request.ContentLength, reportedAt: time.Now()}
	return &reporting
}

// progressBody also renews the read deadline with each report.
type progressBody struct {
	io.ReadCloser
	writer                          http.ResponseWriter
	remainingBytes, unreportedBytes int64
	reportedAt                      time.Time
}

// Read implements io.Reader.
func (b *progressBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.remainingBytes -= int64(byteCount)
	b.unreportedBytes += int64(byteCount)
	// net/http has cleared the deadline at the end of the body, after which a new one would cancel the request.
	if err == nil && b.remainingBytes > 0 && b.unreportedBytes >= progressBytes && time.Since(b.reportedAt) >= minProgressInterval {
		b.unreportedBytes, b.reportedAt = 0, time.Now()
		_ = http.NewResponseController(b.writer).SetReadDeadline(b.reportedAt.Add(readBodyTimeout))
		b.writer.WriteHeader(http.StatusProcessing)
	}
	return byteCount, err
}
