package logclient

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// slowUplink carries 1 Mbit/s to a repository.
type slowUplink struct{ *logtest.Repository }

func (u slowUplink) WriteLog(ctx context.Context, write publication.LogWrite) (publication.LogResult, error) {
	if !clock.Sleep(ctx, time.Duration(len(write.Commit))*8*time.Microsecond) {
		return publication.LogResult{}, ctx.Err()
	}
	return u.Repository.WriteLog(ctx, write)
}

func TestOnlyAnUrgentCommitInterruptsALargeOne(t *testing.T) {
	getTestKeys()
	for _, isUrgent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			log := openLog(slowUplink{logtest.NewRepository()}, t.TempDir())
			commitEvents(t, log)
			require.NoError(t, log.Enqueue(logtest.NewEvent("large", strings.Repeat("x", 10<<20))))
			synchronized := make(chan error)
			go func() { _, err := log.Synchronize(t.Context()); synchronized <- err }()
			time.Sleep(time.Second)
			log.SetUrgent(isUrgent)
			startedAt := time.Now()
			commitEvents(t, log, logtest.NewEvent("key", "revoked"))
			require.Equal(t, isUrgent, time.Since(startedAt) <= preemptionInterval)
			require.Equal(t, isUrgent, <-synchronized != nil)
			view, err := log.Synchronize(t.Context())
			require.NoError(t, err)
			require.True(t, len(view.State["large"]) == 10<<20 && view.State["key"] == "revoked" && view.Revision == 3)
		})
	}
}
