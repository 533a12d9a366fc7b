package cli

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
)

// runLostEmergency waits for an emergency whose first request a stopping CA loses. refusal, unless it is nil, answers the next.
func runLostEmergency(t *testing.T, refusal error) (api.Rollover, error) {
	var hasRestarted atomic.Bool
	authority := startMockCA(t, func(mux *httpapi.Mux) {
		httpapi.HandleJSON(mux, "POST "+api.PathRollovers, httpapi.AllowPublic,
			func(_ *http.Request, request api.RolloverRequest) (api.Rollover, error) {
				if !hasRestarted.Swap(true) {
					return api.Rollover{}, httpapi.Errorf(http.StatusServiceUnavailable, "the CA is stopping")
				}
				return api.Rollover{ID: request.ID, Phase: api.PhaseDone, Justification: request.Justification}, refusal
			})
	})
	command := &cobra.Command{}
	command.SetErr(io.Discard)
	follower := rolloverFollower{authority: authority, request: api.RolloverRequest{ID: "a", Emergency: true}, reporter: newProgress(command)}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	return follower.runRollover(ctx, true)
}

func TestWaitingCommandRepeatsTheRequestThatAStoppingCAHasLost(t *testing.T) {
	rollover, err := runLostEmergency(t, nil)
	require.NoError(t, err)
	require.Equal(t, api.PhaseDone, rollover.Phase)
	require.Positive(t, rollover.AgeSeconds)

	_, err = runLostEmergency(t, httpapi.Errorf(http.StatusConflict, "the queue is full"))
	require.ErrorContains(t, err, "the queue is full")
}

func TestWaitingCommandFailsIfItsOnlyCAReturnsAsAStandby(t *testing.T) {
	authority := startMockCA(t, func(mux *httpapi.Mux) {
		for path, status := range map[string]int{api.PathRollovers: http.StatusServiceUnavailable, api.PathRollovers + "/": http.StatusConflict} {
			httpapi.HandleQuery(mux, path, httpapi.AllowPublic, func(*http.Request) (api.Rollover, error) {
				return api.Rollover{}, httpapi.Errorf(status, "refused")
			})
		}
	})
	command := &cobra.Command{}
	command.SetErr(io.Discard)
	follower := rolloverFollower{authority: authority, request: api.RolloverRequest{ID: "a"}, reporter: newProgress(command)}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := follower.runRollover(ctx, true)
	require.ErrorContains(t, err, "repeat the command at the active CA")
}
