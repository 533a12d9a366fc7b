package member

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// recordingRouter answers every request with status.
type recordingRouter struct {
	status     api.SigningKeyStatus
	activation api.KeyActivation
}

func (r *recordingRouter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPost && request.URL.Path == api.PathSigningKey {
		if err := json.NewDecoder(request.Body).Decode(&r.activation); err != nil {
			return nil, err
		}
	}
	body, err := json.Marshal(r.status)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, err
}

func TestDeliveryNamesTheKeyThatTheRouterHasReported(t *testing.T) {
	status := api.SigningKeyStatus{DeliveredSKI: model.SKI{1}}
	for _, lastStatus := range []*api.SigningKeyStatus{nil, &status} {
		router := &recordingRouter{status: status}
		client := routerClient{direct: &httpapi.Client{HTTP: &http.Client{Transport: router}}, address: "router", status: lastStatus}
		_, err := client.applyRequest(t.Context(), routerRequest{delivery: rollover.Material{SKI: model.SKI{2}}}, api.Lease{})
		require.NoError(t, err)
		require.Equal(t, &api.KeyPredecessor{SKI: status.DeliveredSKI}, router.activation.Predecessor)
	}
}
