package httpapi

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func startServer(t *testing.T, credentials *identity.Credentials) (*Mux, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	mux := NewMux(credentials)
	result := make(chan error)
	go func() {
		result <- Serve(t.Context(), tls.NewListener(listener, credentials.NewServerConfig(false)), mux, slog.Default())
	}()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return mux, listener.Addr().String()
}

func TestRulesAuthorizeCallers(t *testing.T) {
	federation := identitytest.NewFederation(t)
	newClient := func(asn uint32, role identity.Role) *Client {
		return NewClient(federation.IssueCredentials(asn, role, "caller"), identity.AcceptAny)
	}
	anonymous := newClient(64500, identity.RoleOperator)
	anonymous.GetTransport().TLSClientConfig.GetClientCertificate = nil
	clients := []*Client{anonymous, newClient(64500, identity.RoleOperator), newClient(64500, identity.RoleRouter),
		newClient(64501, identity.RoleOperator), newClient(0, identity.RoleOperator), newClient(0, identity.RoleCache)}
	for name, test := range map[string]struct {
		serverASN uint32
		rule      Rule
		expected  [6]int // the error status for each client
	}{
		"public":             {64500, AllowPublic, [6]int{}},
		"read":               {64500, AllowRead, [6]int{401, 0, 0, 403, 0, 403}},
		"read at federation": {0, AllowRead, [6]int{401, 403, 403, 403, 0, 0}},
		"own operator":       {64500, AllowSameNetwork(identity.RoleOperator), [6]int{401, 0, 403, 403, 403, 403}},
		"any operator":       {0, AllowAnyNetwork(identity.RoleOperator), [6]int{401, 0, 403, 0, 0, 403}},
		"federation":         {64500, AllowFederation(), [6]int{401, 403, 403, 403, 0, 0}},
	} {
		mux, address := startServer(t, federation.IssueCredentials(test.serverASN, identity.RoleCA, "server"))
		HandleQuery(mux, "GET /caller", test.rule, func(request *http.Request) (identity.Identity, error) { return GetCaller(request), nil })
		for index, client := range clients {
			err := client.Get(t.Context(), address+"/caller", nil)
			if GetStatus(err) != test.expected[index] || test.expected[index] == 0 && err != nil {
				t.Errorf("%s, client %d: error = %v, expected status %d", name, index, err, test.expected[index])
			}
			client.Close()
		}
	}
}

func TestJSONHandlerReportsBadInput(t *testing.T) {
	credentials := identitytest.NewFederation(t).IssueCredentials(64500, identity.RoleCA, "ca")
	mux, address := startServer(t, credentials)
	HandleJSON(mux, "POST /double", AllowPublic, func(_ *http.Request, value int) (int, error) {
		if value < 0 {
			return 0, config.InputErrorf("value %d is negative", value)
		}
		return 2 * value, nil
	})
	client := NewClient(credentials, identity.AcceptAny)
	defer client.Close()
	var actual int
	if err := client.Post(t.Context(), address+"/double", 21, &actual); err != nil || actual != 42 {
		t.Errorf("result = %d, %v; expected 42", actual, err)
	}
	for input, expected := range map[any]string{-1: "value -1 is negative", "text": "invalid request body"} {
		err := client.Post(t.Context(), address+"/double", input, nil)
		if GetStatus(err) != http.StatusBadRequest || !strings.Contains(err.Error(), expected) {
			t.Errorf("input %v: error = %v, expected %q", input, err, expected)
		}
	}
	recorder := httptest.NewRecorder()
	mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/double", bytes.NewReader(make([]byte, MaxRequestBytes+1))))
	if recorder.Code != http.StatusRequestEntityTooLarge {
		t.Errorf("oversize body: status %d, expected 413", recorder.Code)
	}
}
