package logclient

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority"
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
			startedAt := time.Now()
			commitRevocation(t, log, isUrgent)
			require.Equal(t, isUrgent, time.Since(startedAt) <= preemptionInterval)
			require.Equal(t, isUrgent, <-synchronized != nil)
			view, err := log.Synchronize(t.Context())
			require.NoError(t, err)
			require.True(t, len(view.State["large"]) == 10<<20 && view.State["key"] == "revoked" && view.Revision == 3)
		})
	}
}

// A CA drains its outbox from two goroutines, so one always waits for the other's upload.
func TestLargeCommitFinishesAfterAnUrgentOneWhileOthersWait(t *testing.T) {
	getTestKeys()
	synctest.Test(t, func(t *testing.T) {
		log := openLog(slowUplink{logtest.NewRepository()}, t.TempDir())
		commitEvents(t, log)
		require.NoError(t, log.Enqueue(logtest.NewEvent("large", strings.Repeat("x", 1<<20))))
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var drains sync.WaitGroup
		for range 2 {
			drains.Go(func() {
				for err := errPreempted; err != nil && ctx.Err() == nil; {
					_, err = log.Synchronize(ctx)
				}
			})
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		commitRevocation(t, log, true)
		require.Less(t, time.Since(startedAt), preemptionInterval+time.Second)
		drains.Wait()
		require.NoError(t, ctx.Err())
		require.Equal(t, 1<<20, len(log.GetView().State["large"]))
	})
}

func commitRevocation(t *testing.T, log *Log[logtest.Values], isUrgent bool) {
	_, err := log.CommitUrgently(t.Context(), func() bool { return isUrgent }, func(View[logtest.Values]) (Change[logtest.Values], error) {
		return Change[logtest.Values]{Events: []authority.Event{logtest.NewEvent("key", "revoked")}, WithoutLease: true}, nil
	})
	require.NoError(t, err)
}
