package drain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

type keyedSession struct {
	Session
	sentKey model.KeyID
}

func (s *keyedSession) HasSentKey(id model.KeyID) bool { return id == s.sentKey }

func TestOnlySentBacklogUnderAProbedKeyIsProgress(t *testing.T) {
	key := model.KeyID{ASN: 1}
	probes := []api.Probe{{Key: key}}
	slow, idle, unrelated := &keyedSession{sentKey: key}, &keyedSession{sentKey: key}, &keyedSession{}
	var progress Progress
	progress.SampleOutput([]Output{{slow, "slow", 100, 0}, {idle, "idle", 0, 0}, {unrelated, "unrelated", 900, 0}}, probes)
	progress.SampleOutput([]Output{{slow, "slow", 100, 0}, {idle, "idle", 0, 7}, {unrelated, "unrelated", 800, 100}}, probes)
	assert.Zero(t, progress.SentCount)
	progress.SampleOutput([]Output{{slow, "slow", 60, 40}}, probes)
	assert.EqualValues(t, 40, progress.SentCount)
	assert.Equal(t, Output{slow, "slow", 60, 40}, progress.Slowest)
}

func TestRateIsThatOfTheFastestLargeDrain(t *testing.T) {
	var progress Progress
	for index, drain := range []struct {
		routeCount int
		duration   time.Duration
	}{{50_000, 2 * time.Second}, {100, time.Microsecond}, {50_000, time.Minute}} {
		key := model.KeyID{ASN: uint32(index)}
		start := time.Now()
		probes := []api.Probe{{Key: key}}
		progress.SampleAnswers(probes, []api.ProbeAnswer{{Key: key, RouteCount: drain.routeCount}}, start)
		progress.SampleAnswers(probes, []api.ProbeAnswer{{Key: key}}, start.Add(drain.duration))
		assert.Equal(t, 25_000, progress.RoutesPerSecond)
	}
}
