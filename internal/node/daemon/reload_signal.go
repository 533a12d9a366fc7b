package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
)

const (
	// alarmReloadRefused (warning) means that the daemon refused its file at the last SIGHUP, and runs with the previous configuration.
	// Action: Correct the file and reload.
	alarmReloadRefused = "reload_refused"
	// reloadResultFileName holds, in the data directory, the reloadResult of the last SIGHUP.
	reloadResultFileName = "reload-result.json"
	reloadPollInterval   = 20 * time.Millisecond
)

type reloadResult struct {
	Error string `json:"error,omitempty"`
	// StartedAt precedes the read of the configuration file. It is zero in the result of an earlier release.
	StartedAt time.Time `json:"started_at,omitzero"`
}

type reloadSignalsKey struct{}

// QueueReloadSignals keeps SIGHUP from ending the process until stop is called. A signal that
// arrives while no daemon runs is handled by the next Daemon.Run with the returned context.
func QueueReloadSignals(parent context.Context) (ctx context.Context, stop func()) {
	if getReloadSignals(parent) != nil {
		return parent, func() {}
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	return context.WithValue(parent, reloadSignalsKey{}, signals), func() { signal.Stop(signals) }
}

func getReloadSignals(ctx context.Context) chan os.Signal {
	signals, _ := ctx.Value(reloadSignalsKey{}).(chan os.Signal)
	return signals
}

// reloadOnSignal gives the result to the sender of the signal, who may be SignalReload, and raises an alarm for any other.
func (d *Daemon) reloadOnSignal() {
	result := reloadResult{StartedAt: time.Now()}
	logger := d.WriteLogger.With("actor", "SIGHUP", "request", "reload")
	if err := d.reloadConfig(); err == nil {
		logger.Info(httpapi.WriteMessage)
	} else {
		logger.Info(httpapi.WriteMessage, "error", err)
		result.Error = err.Error()
		d.Alarms.Set(httpapi.GetStatus(err) != http.StatusNotImplemented, alarmReloadRefused, SeverityWarning,
			"the previous configuration stays in use: "+err.Error())
	}
	content, _ := json.Marshal(result) // It holds only a string and a time.
	// A hung disk must not block the next reload, and the last result must be written last.
	previous, written := d.reloadResultWritten, make(chan struct{})
	d.reloadResultWritten = written
	go func() {
		defer close(written)
		if previous != nil {
			<-previous
		}
		if err := durable.WriteFile(d.settings.getReloadResultPath(), content, 0o600); err != nil {
			d.Logger.Warn("the result of the reload is not stored", "error", err)
		}
	}()
}

// waitForReloadResult returns once reloadOnSignal has stored its last result, or after trustFlushTimeout.
func (d *Daemon) waitForReloadResult() {
	if d.reloadResultWritten != nil {
		select {
		case <-d.reloadResultWritten:
		case <-time.After(trustFlushTimeout):
		}
	}
}

func (c Common) getReloadResultPath() string {
	return filepath.Join(c.DataDirectory.String(), reloadResultFileName)
}

// SignalReload sends SIGHUP to the daemon that runs with settings as process pid, and returns the result of its reload.
func SignalReload(ctx context.Context, settings Common, pid int) error {
	path := settings.getReloadResultPath()
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	signalledAt := time.Now()
	for signal := syscall.SIGHUP; ; signal = 0 { // Signal 0 only tests that the process exists.
		if err := syscall.Kill(pid, signal); err != nil {
			return fmt.Errorf("process %d: %w", pid, err)
		}
		if !clock.Sleep(ctx, reloadPollInterval) {
			return fmt.Errorf("process %d has not written the result of its reload to %s: %w", pid, path, ctx.Err())
		}
		var result reloadResult
		if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &result) != nil {
			continue
		} else if !result.StartedAt.IsZero() && result.StartedAt.Before(signalledAt) { // That reload may have read an earlier file.
			continue
		} else if result.Error != "" {
			return fmt.Errorf("the daemon refused the reload: %s", result.Error)
		}
		return nil
	}
}
