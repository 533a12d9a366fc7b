package logclient

import (
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/authority/logtest"
	"pathseal.example/pathseal/internal/base/host"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/node/durable"
)

// faultyHost calls beforeSync, if it is set, before each flush.
type faultyHost struct {
	host.Host
	beforeSync atomic.Pointer[func(isDirectory bool) error]
}

var testHost = func() *faultyHost {
	installed := &faultyHost{}
	installed.Host = host.Install(installed)
	return installed
}()

func (h *faultyHost) SyncFile(file *os.File) error {
	if beforeSync := h.beforeSync.Load(); beforeSync != nil {
		if err := (*beforeSync)(testutil.Must(file.Stat()).IsDir()); err != nil {
			return err
		}
	}
	return h.Host.SyncFile(file)
}

func injectSyncFault(t *testing.T, beforeSync func(isDirectory bool) error) {
	testHost.beforeSync.Store(&beforeSync)
	t.Cleanup(func() { testHost.beforeSync.Store(nil) })
}

func TestEnqueueThatTimesOutIsNeverApplied(t *testing.T) {
	for name, blocksDirectory := range map[string]bool{"flush of the file": false, "flush of the directory": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := openLog(logtest.NewRepository(), t.TempDir())
				injectSyncFault(t, func(isDirectory bool) error {
					if isDirectory == blocksDirectory {
						time.Sleep(time.Minute)
					}
					return nil
				})
				startedAt := time.Now()
				require.ErrorIs(t, log.Enqueue(logtest.NewEvent("name", "refused")), os.ErrDeadlineExceeded)
				require.Equal(t, durable.WriteTimeout, time.Since(startedAt))
				require.Empty(t, testutil.Must(log.ListQueued()))

				time.Sleep(time.Hour)
				testHost.beforeSync.Store(nil)
				require.Empty(t, testutil.Must(log.ListQueued()))
				require.NoError(t, log.Enqueue(logtest.NewEvent("name", "accepted")))
				require.Len(t, testutil.Must(log.ListQueued()), 1)
			})
		})
	}
}

func TestEnqueueThatFailsIsNeverApplied(t *testing.T) {
	log := openLog(logtest.NewRepository(), t.TempDir())
	injectSyncFault(t, func(isDirectory bool) error { return map[bool]error{true: syscall.EIO}[isDirectory] })
	require.ErrorIs(t, log.Enqueue(logtest.NewEvent("name", "refused")), syscall.EIO)
	require.Empty(t, testutil.Must(log.ListQueued()))
}
