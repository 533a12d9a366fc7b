package daemon

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/identity/identitytest"
)

func findFreeAddress(t *testing.T, host string) string {
	listener, err := net.Listen("tcp", host+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	return listener.Addr().String()
}

func expectResponse(t *testing.T, client *http.Client, url string, expectedStatus int, expectedText string) {
	t.Helper()
	response, err := client.Get(url)
	if err != nil {
		t.Error(err)
		return
	}
	defer func() { _ = response.Body.Close() }()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != expectedStatus || !bytes.Contains(body, []byte(expectedText)) {
		t.Errorf("%s: status %d, body %.200q; expected %d, %q", url, response.StatusCode, body, expectedStatus, expectedText)
	}
}

func TestDaemonServesUntilSIGTERM(t *testing.T) {
	federation := identitytest.NewFederation(t)
	settings := Common{DataDirectory: config.Path(t.TempDir()), TLS: federation.IssueFiles(64500, identity.RoleRouter, "r1"),
		APIListen: findFreeAddress(t, "127.0.9.1"), MetricsListen: findFreeAddress(t, "127.0.9.2")}
	node, err := New(identity.RoleRouter, settings)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	if _, err := New(identity.RoleRouter, settings); !errors.Is(err, durable.ErrLocked) {
		t.Errorf("second daemon: %v, expected durable.ErrLocked", err)
	}
	if _, err := New(identity.RoleCA, settings); !errors.As(err, new(*config.InputError)) {
		t.Errorf("credentials of another role: %v, expected an InputError", err)
	}
	reloaded := make(chan struct{})
	node.SetReloadHook(func() error { close(reloaded); return nil })
	node.Alarms.Raise("view_stale", SeverityWarning, "view is stale")
	operator := httpapi.NewClient(federation.IssueCredentials(64500, identity.RoleOperator, "anna"), identity.AcceptAny).HTTP
	reader := httpapi.NewClient(federation.IssueCredentials(0, identity.RoleOperator, "noc"), identity.AcceptAny).HTTP
	apiURL, metricsURL := "https://"+settings.APIListen, "http://"+settings.MetricsListen

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err = node.Run(ctx, func(ctx context.Context) error {
		expectResponse(t, http.DefaultClient, metricsURL+ReadyPath, http.StatusServiceUnavailable, "not ready")
		node.SetReady(true)
		expectResponse(t, http.DefaultClient, metricsURL+ReadyPath, http.StatusOK, "true")
		expectResponse(t, http.DefaultClient, metricsURL+MetricsPath, http.StatusOK, `pathseal_alarm{code="view_stale",severity="warning"} 1`)
		expectResponse(t, http.DefaultClient, metricsURL+"/debug/pprof/", http.StatusNotFound, "")
		expectResponse(t, reader, apiURL+HealthPath, http.StatusOK, `"name":"r1"`)
		expectResponse(t, reader, apiURL+"/debug/pprof/", http.StatusForbidden, "not authorized")
		expectResponse(t, operator, apiURL+"/debug/pprof/", http.StatusOK, "goroutine")
		_ = syscall.Kill(os.Getpid(), syscall.SIGHUP)
		select {
		case <-reloaded:
			return syscall.Kill(os.Getpid(), syscall.SIGTERM)
		case <-ctx.Done():
			return errors.New("SIGHUP did not call the reload hook")
		}
	})
	if err != nil || ctx.Err() != nil {
		t.Errorf("Run: %v, context: %v; expected a clean stop", err, ctx.Err())
	}
}

func TestTaskErrorStopsDaemon(t *testing.T) {
	node, err := New(identity.RoleRouter, Common{DataDirectory: config.Path(t.TempDir())})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	err = node.Run(t.Context(),
		func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		func(context.Context) error { return syscall.ENOSPC })
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Run: %v, expected the task's error", err)
	}
}

func TestAlarmsAreLoggedOncePerChange(t *testing.T) {
	var log bytes.Buffer
	alarms := NewAlarms(slog.New(slog.NewJSONHandler(&log, nil)))
	for _, active := range []bool{false, true, true, false, false} {
		alarms.Set(active, "gate_held", SeverityWarning, "gate is held")
		if actual := len(alarms.List()) == 1; actual != active {
			t.Errorf("active = %v, expected %v", actual, active)
		}
	}
	if lineCount := strings.Count(log.String(), "\n"); lineCount != 2 {
		t.Errorf("%d log lines, expected 2:\n%s", lineCount, &log)
	}
}
