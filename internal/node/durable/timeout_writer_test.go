package durable

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBlockedWriteTimesOutAndExcludesLaterWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var writer TimeoutWriter
		released := make(chan error)
		startedAt := time.Now()
		failWrite := func() error { return assert.AnError }
		require.ErrorIs(t, writer.RunWrite("state", func() error { return <-released }), os.ErrDeadlineExceeded)
		require.ErrorIs(t, writer.RunWrite("state", failWrite), os.ErrDeadlineExceeded)
		require.Equal(t, WriteTimeout, time.Since(startedAt))
		close(released)
		synctest.Wait()
		require.ErrorIs(t, writer.RunWrite("state", failWrite), assert.AnError)
	})
}
