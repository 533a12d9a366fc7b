package rollover

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/node/api"
)

func TestPredictionGivesTheWaitsAndRisksOfEachCase(t *testing.T) {
	scheduled, emergency := api.RolloverRequest{}, api.RolloverRequest{Emergency: true}
	healthy := api.Survey{Evidence: createOpenEvidence(), ResignSeconds: 20}
	external, slow, silentElsewhere := healthy, healthy, healthy
	silentElsewhere.PurgeWait = testCycle
	external.Evidence.NonReportingCount, external.Evidence.DisconnectedCount = 1, 1
	slow.ResignSeconds = 400
	stalled := healthy
	stalled.StalledCount = 1
	cutOff := api.Survey{Evidence: *createCutOffEvidence(), CutOffCount: 1, SilentCount: 1, DrainWait: testCycle}
	stale := api.Survey{Evidence: *createBlockingRouterEvidence(), CutOffCount: 1}
	for name, test := range map[string]struct {
		input    DryRunInput
		duration time.Duration
		risks    []string
	}{
		"healthy":                   {DryRunInput{Request: scheduled, Survey: healthy}, 20 * time.Second, nil},
		"silent router elsewhere":   {DryRunInput{Request: scheduled, Survey: silentElsewhere}, 20 * time.Second, nil},
		"the same, in an emergency": {DryRunInput{Request: emergency, Survey: silentElsewhere}, 20*time.Second + testCycle, nil},
		"stale router":              {DryRunInput{Request: scheduled, Survey: stale}, CertificateLifetime - day, []string{api.RiskCutOffRouters}},
		"external router":           {DryRunInput{Request: scheduled, Survey: external}, 4 * testCycle, []string{api.RiskNoRTRSession}},
		"slow emergency":            {DryRunInput{Request: emergency, Survey: slow}, testCycle / 2, []string{api.RiskNoDrain}},
		"stalled session":           {DryRunInput{Request: scheduled, Survey: stalled}, 20 * time.Second, nil},
		"stalled emergency":         {DryRunInput{Request: emergency, Survey: stalled}, 20 * time.Second, []string{api.RiskStalledSession}},
		"new key, silent router": {
			DryRunInput{Request: api.RolloverRequest{AllKeys: true}, Survey: cutOff},
			7*day + 2*testCycle, []string{api.RiskCutOffRouters},
		},
		"unreachable signer": {
			DryRunInput{Request: emergency, Survey: healthy, SignerError: errors.New("timeout")},
			0, []string{api.RiskUnreachableSigner, api.RiskNoDrain},
		},
	} {
		h := newHarness(t)
		before := h.copyDisk()
		result := h.PredictRollover(test.input, h.now)
		var risks []string
		for _, risk := range result.Risks {
			risks = append(risks, risk.Code)
		}
		assert.Equal(t, test.risks, risks, name)
		assert.InDelta(t, test.duration.Seconds(), result.EstimatedSeconds, 0.1, name)
		assert.Equal(t, before, h.copyDisk(), name)
	}
}

func TestPredictionListsAHeldDrainThatTheRequestWouldEnd(t *testing.T) {
	h := newHarness(t)
	listRisks := func(request api.RolloverRequest) []api.Risk {
		return h.PredictRollover(DryRunInput{Request: request, Survey: api.Survey{Evidence: createOpenEvidence()}}, h.now).Risks
	}
	requests := []api.RolloverRequest{{AllowFallback: true}, {Emergency: true}}
	h.holdInPhase(api.PhaseDrain)
	assert.Empty(t, listRisks(api.RolloverRequest{}))
	for _, request := range requests {
		if risks := listRisks(request); assert.Len(t, risks, 1, "request %+v", request) {
			assert.Equal(t, api.RiskNoDrain, risks[0].Code)
			assert.Contains(t, risks[0].Reason, "7 routes")
		}
	}
	h.unblockAll()
	for _, request := range requests {
		assert.Empty(t, listRisks(request), "request %+v", request)
	}
}
