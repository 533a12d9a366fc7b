package repo

import (
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/node/httpapi"
)

// Limits of snapshot and delta downloads by clients without a certificate.
const (
	maxDownloadsPerAddress = 16
	maxAnonymousDownloads  = 256
	// The rate is that of all such clients together. An object counts as at least minObjectBytes.
	anonymousBytesPerSecond = 32 << 20
	anonymousBurstBytes     = 512 << 20
	minObjectBytes          = 2 << 10
)

// downloadLimiter bounds the CPU time and memory that anonymous clients can take from a replica.
// It is safe for concurrent use.
type downloadLimiter struct {
	builds *semaphore.Weighted
	bytes  *rate.Limiter

	mutex           sync.Mutex
	countsByAddress map[string]int
	totalCount      int
}

func newDownloadLimiter() *downloadLimiter {
	return &downloadLimiter{
		builds: semaphore.NewWeighted(1), bytes: rate.NewLimiter(anonymousBytesPerSecond, anonymousBurstBytes),
		countsByAddress: map[string]int{},
	}
}

// addDownloads reports whether the downloads in progress are within their limits after the change.
func (l *downloadLimiter) addDownloads(address string, count int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.totalCount += count
	l.countsByAddress[address] += count
	if l.countsByAddress[address] == 0 {
		delete(l.countsByAddress, address)
	}
	return l.countsByAddress[address] <= maxDownloadsPerAddress && l.totalCount <= maxAnonymousDownloads
}

// serveDocument sends the result of build, which is nil if the history lacks the file.
func (l *downloadLimiter) serveDocument(writer http.ResponseWriter, request *http.Request, build func() document) (err error) {
	defer func() {
		if err != nil {
			writer.Header().Del("Cache-Control")
		}
	}()
	var content document
	isAuthenticated := httpapi.GetCaller(request).Role != ""
	if isAuthenticated {
		content = build()
	} else {
		address, _, _ := net.SplitHostPort(request.RemoteAddr)
		defer l.addDownloads(address, -1)
		if !l.addDownloads(address, 1) {
			return httpapi.Errorf(http.StatusTooManyRequests,
				"clients without a certificate may run %d downloads per address and %d in total",
				maxDownloadsPerAddress, maxAnonymousDownloads)
		}
		content, err = l.buildAtRate(request, build)
		if err != nil {
			return err
		}
	}
	if content == nil {
		return httpapi.Errorf(http.StatusNotFound, "the history has no file %.200q", request.URL.Path)
	}
	writeDocument(writer, content, isAuthenticated)
	return nil
}

// buildAtRate builds one document at a time, each once the rate has covered the previous ones.
func (l *downloadLimiter) buildAtRate(request *http.Request, build func() document) (document, error) {
	if err := l.builds.Acquire(request.Context(), 1); err != nil {
		return nil, err
	}
	defer l.builds.Release(1)
	if err := l.bytes.Wait(request.Context()); err != nil {
		return nil, err
	}
	content := build()
	if content != nil {
		l.bytes.ReserveN(time.Now(), min(content.EstimateCost(minObjectBytes), anonymousBurstBytes))
	}
	return content, nil
}
