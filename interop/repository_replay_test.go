//go:build interop

package interop

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// repositoryReplay shows validators the repository of the deployment guide as it was at an earlier serial, so that
// they can check a state that lasts only milliseconds. It replaces only the notification file.
type repositoryReplay struct {
	source       validatorSource
	replicaURL   string
	client       *http.Client
	notification atomic.Pointer[[]byte]
}

func startRepositoryReplay(t *testing.T, shell *labtest.Shell) *repositoryReplay {
	joinPath := func(name string) string { return filepath.Join(shell.Directory, "federation", name) }
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM([]byte(readFile(t, joinPath("ca.pem")))))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: guideRepositoryHost}}
	t.Cleanup(transport.CloseIdleConnections)
	r := &repositoryReplay{replicaURL: "https://" + shell.AddressPrefix + "1.1:8443", client: &http.Client{Transport: transport}}

	replica := httputil.NewSingleHostReverseProxy(testutil.Must(url.Parse(r.replicaURL)))
	replica.Transport = transport
	mux := http.NewServeMux()
	mux.Handle("/", replica)
	mux.HandleFunc(api.PathNotification, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(*r.notification.Load()) })
	server := httptest.NewUnstartedServer(mux)
	certificate := testutil.Must(tls.LoadX509KeyPair(joinPath("tls/repo1/cert.pem"), joinPath("tls/repo1/key.pem")))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	t.Cleanup(server.Close)
	r.source = validatorSource{talPath: joinPath("pathseal.tal"), rootPath: joinPath("ca.pem"),
		proxyURL: startRepositoryProxy(t, server.Listener.Addr().String())}
	return r
}

func (r *repositoryReplay) fetchFile(t *testing.T, path string) []byte {
	response, err := r.client.Get(r.replicaURL + path)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	require.Equal(t, http.StatusOK, response.StatusCode, path)
	return testutil.Must(io.ReadAll(response.Body))
}

func (r *repositoryReplay) fetchNotification(t *testing.T) (notification rrdp.Notification) {
	require.NoError(t, xml.Unmarshal(r.fetchFile(t, api.PathNotification), &notification))
	return notification
}

// replaySerials calls run, and then check with each serial that the repository has gone through meanwhile.
func (r *repositoryReplay) replaySerials(t *testing.T, run func(), check func(*rrdp.Document)) {
	firstSerial := r.fetchNotification(t).Serial + 1
	run()
	latest := r.fetchNotification(t)
	require.LessOrEqual(t, firstSerial, latest.Serial)
	for serial := firstSerial; serial <= latest.Serial; serial++ {
		path := fmt.Sprintf("/rrdp/%s/%d/snapshot.xml", latest.SessionID, serial)
		snapshot := r.fetchFile(t, path)
		r.notification.Store(new(testutil.Must(xml.Marshal(rrdp.Notification{
			Version: latest.Version, SessionID: latest.SessionID, Serial: serial,
			Snapshot: rrdp.FileReference{URI: "https://" + guideRepositoryHost + path, Hash: fmt.Sprintf("%x", sha256.Sum256(snapshot))},
		}))))
		check(testutil.Must(rrdp.DecodeDocument(bytes.NewReader(snapshot))))
	}
}
