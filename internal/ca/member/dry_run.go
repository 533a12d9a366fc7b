package member

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/report"
)

// signerCheckTimeout bounds the call with which a dry run checks that the router answers.
const signerCheckTimeout = 3 * time.Second

// handleDryRun predicts a rollover. It only reads: the router's status, and the routers' route counts.
func (m *member) handleDryRun(request *http.Request, input api.RolloverRequest) (api.DryRun, error) {
	if !input.Emergency && input.Quarantine {
		return api.DryRun{}, errQuarantineWithoutEmergency
	}
	router, settings, surveyRequest, err := m.prepareDryRun(input.Router)
	if err != nil {
		return api.DryRun{}, err
	}
	facts := rollover.DryRunInput{Request: input, NeedsOperator: settings.External &&
		(settings.RequestCommand == "" || settings.SwitchCommand == "")}
	var group sync.WaitGroup
	if !settings.External {
		group.Go(func() { facts.SignerError = m.checkSigner(request.Context(), settings) })
	}
	startedAt := time.Now()
	facts.Survey, err = m.gates.client.SurveyRouters(request.Context(), surveyRequest)
	facts.ProbeRoundTime = time.Since(startedAt)
	group.Wait()
	if err != nil {
		return api.DryRun{}, httpapi.Errorf(http.StatusBadGateway, "the repository has not surveyed the routers: %v", err)
	}
	return readLocked(m, func() api.DryRun { return router.machine.PredictRollover(facts, time.Now()) }), nil
}

func (m *member) prepareDryRun(routerName string) (router *managedRouter, settings ca.RouterConfig, survey report.SurveyRequest,
	err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	router, err = m.findRouter(routerName)
	switch {
	case err != nil:
		return nil, settings, survey, err
	case !m.recovered:
		return nil, settings, survey, httpapi.Errorf(http.StatusServiceUnavailable, "the CA has not reached the repository since its start")
	case router.machine.Policy.Decommissioned:
		return nil, settings, survey, httpapi.Errorf(http.StatusConflict, "router %q: %v", routerName, rollover.ErrDecommissioned)
	}
	survey = report.SurveyRequest{Router: router.name, ProbeRound: rand.Uint64(), SilenceTimeout: m.loaded.SilenceTimeout.Duration()}
	survey.Keys, survey.Position = router.machine.ListSurveyedKeys()
	return router, router.settings, survey, nil
}

func (m *member) checkSigner(ctx context.Context, settings ca.RouterConfig) error {
	ctx, cancel := context.WithTimeout(ctx, signerCheckTimeout)
	defer cancel()
	client := newRouterClient(m.Node, m.connections, settings)
	defer client.closeConnections()
	return client.sendRequest(ctx, http.MethodGet, api.PathSigningKey, nil, nil)
}
