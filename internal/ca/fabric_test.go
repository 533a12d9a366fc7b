package ca_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/report"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// mockFabric stands in for a cache and its routers. It mirrors and validates the repository,
// accepts keys, and reports, but withholds what blockedPhases wait for.
type mockFabric struct {
	fixture   *fixture
	forwarder *report.Forwarder

	mutex         sync.Mutex
	validator     *rpki.Validator
	position      model.Position
	probes        []api.Probe
	routers       map[string]*api.SigningKeyStatus
	blockedPhases []string
	// details holds what routers report of their sessions.
	details map[string]*api.RouterDetails
	report  api.RouterReport
	// observeUpdate, if set, is called under the mutex after each change of the mirror.
	observeUpdate func(*rrdp.Update, *rpki.Result)
	objects       map[string][]byte
}

func startMockFabric(f *fixture) *mockFabric {
	certificate := f.anchor.GetCertificate()
	replicas := []string{f.replica.formatURL("")}
	m := &mockFabric{fixture: f, routers: map[string]*api.SigningKeyStatus{}, objects: map[string][]byte{}}
	m.validator = testutil.Must(rpki.NewValidator(rpki.NewTAL(certificate), certificate.Raw))
	m.forwarder = report.NewForwarder(report.ForwarderOptions{
		Client: report.NewClient(f.newClient(0, identity.RoleCache).HTTP, replicas, testCycle), Cycle: testCycle, Push: true,
		OnProbes: func(lists []api.ProbeList) {
			m.runLocked(func() {
				m.probes = nil
				for _, list := range lists {
					m.probes = append(m.probes, list.Probes...)
				}
			})
		},
	})
	mirror := rrdp.NewClient(f.federation.IssueCredentials(0, identity.RoleCache, "cache"), replicas, testCycle)
	f.t.Cleanup(mirror.Close)
	for _, step := range []func(context.Context){m.forwarder.Run, m.submitReports, func(ctx context.Context) {
		m.syncMirror(ctx, mirror)
	}} {
		startTask(f.t, func(ctx context.Context) error {
			for ctx.Err() == nil {
				step(ctx)
			}
			return nil
		})
	}
	return m
}

func (m *mockFabric) runLocked(run func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	run()
}

func (m *mockFabric) blockPhases(phases ...string) { m.runLocked(func() { m.blockedPhases = phases }) }

func (m *mockFabric) isBlocked(phase string) bool { return slices.Contains(m.blockedPhases, phase) }

func (m *mockFabric) syncMirror(ctx context.Context, mirror *rrdp.Client) {
	update, err := mirror.Sync(ctx)
	if err != nil {
		time.Sleep(20 * time.Millisecond)
		return
	}
	m.runLocked(func() {
		m.position = update.Attestation.Position
		for _, change := range update.Changes {
			m.objects[change.URI] = change.Content
			if len(change.Content) == 0 {
				delete(m.objects, change.URI)
			}
		}
		m.validator.ReplaceObjects(m.objects)
		if m.observeUpdate != nil && len(update.Changes) > 0 {
			m.observeUpdate(update, m.validator.Validate(time.Now()))
		}
	})
	_ = mirror.WaitForChange(ctx, update.Attestation.Position)
}

func (m *mockFabric) submitReports(context.Context) {
	time.Sleep(20 * time.Millisecond)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	message := api.RouterReport{ASN: testASN, Fresh: true, Sequence: m.report.Sequence + 1, Position: m.position}
	if m.isBlocked(api.PhaseStage) || m.isBlocked(api.PhasePurge) {
		message.Position = m.report.Position
	}
	for name, status := range m.routers {
		message.Router, message.Details = name, m.details[name]
		message.Answers = nil
		for _, probe := range m.probes {
			answer := api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, Quiescent: probe.PreviousProbeRound != 0}
			if m.isBlocked(api.PhaseDrain) || probe.Key.SKI == status.SigningSKI {
				answer.RouteCount = 7
			}
			message.Answers = append(message.Answers, answer)
		}
		m.forwarder.Submit(message)
	}
	m.report = message
}

// startRouter starts the key API of the next router: r1, r2 and so on.
func (m *mockFabric) startRouter() (settings ca.RouterConfig) {
	f := m.fixture
	m.runLocked(func() {
		settings = ca.RouterConfig{Name: fmt.Sprint("r", len(m.routers)+1), Address: f.allocateAddress()}
		m.routers[settings.Name] = &api.SigningKeyStatus{}
	})
	m.serveRouter(settings)
	return settings
}

// serveRouter serves the key API of a started router at settings.Address.
func (m *mockFabric) serveRouter(settings ca.RouterConfig) (stopServer func()) {
	f := m.fixture
	credentials := f.federation.IssueCredentials(testASN, identity.RoleRouter, settings.Name)
	mux := httpapi.NewMux(credentials)
	httpapi.HandleJSON(mux, api.PathSigningKey, httpapi.AllowSameNetwork(identity.RoleCA),
		func(_ *http.Request, activation api.KeyActivation) (api.SigningKeyStatus, error) {
			return m.answerCall(settings.Name, activation), nil
		})
	httpapi.HandleJSON(mux, api.PathSigningKeyStop, httpapi.AllowSameNetwork(identity.RoleCA),
		func(*http.Request, api.SigningKeyStop) (struct{}, error) { return struct{}{}, nil })
	listener := testutil.Must(tls.Listen("tcp", settings.Address, credentials.NewServerConfig(true)))
	return startTask(f.t, func(ctx context.Context) error {
		return httpapi.Serve(ctx, listener, mux, slog.New(slog.DiscardHandler))
	})
}

func (m *mockFabric) answerCall(routerName string, activation api.KeyActivation) api.SigningKeyStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := m.routers[routerName]
	if activation.PrivateKey != nil {
		key, _ := testutil.Must(x509.ParsePKCS8PrivateKey(activation.PrivateKey)).(*ecdsa.PrivateKey)
		if ski := model.SKI(testutil.Must(rpki.ComputeSKI(&key.PublicKey))); ski != status.DeliveredSKI {
			if slices.Contains(status.History, ski) {
				m.fixture.t.Errorf("key %s was delivered again after it had been replaced", ski)
			}
			status.DeliveredSKI = ski
			status.History = append(status.History, ski)
		}
	}
	if !m.isBlocked(api.PhaseSwitch) && status.SigningSKI != status.DeliveredSKI {
		status.SigningSKI = status.DeliveredSKI
		status.SwitchedAt = time.Now()
	}
	return *status
}

func (m *mockFabric) getStatus(routerName string) (status api.SigningKeyStatus) {
	m.runLocked(func() { status = *m.routers[routerName] })
	return status
}

func (m *mockFabric) wipeRouter(routerName string) {
	m.runLocked(func() { m.routers[routerName] = &api.SigningKeyStatus{} })
}

func (m *mockFabric) validateMirror() (result *rpki.Result) {
	m.runLocked(func() { result = m.validator.Validate(time.Now()) })
	return result
}

func (m *mockFabric) hasKey(ski model.SKI) bool { return containsKey(m.validateMirror(), ski) }

func containsKey(result *rpki.Result, ski model.SKI) bool {
	return slices.ContainsFunc(result.RouterKeys, func(key rpki.RouterKey) bool { return key.SKI == ski })
}

// requireSigningKeysValid fails the test if a later state of the repository has a problem or lacks a key in use.
func (m *mockFabric) requireSigningKeysValid() {
	m.runLocked(func() {
		m.observeUpdate = func(update *rrdp.Update, result *rpki.Result) {
			for name, status := range m.routers {
				if len(result.Problems) > 0 || !containsKey(result, status.SigningSKI) {
					m.fixture.t.Errorf("at %+v the key of %s is missing, or there are problems: %+v", update.Attestation.Position, name,
						result.Problems)
				}
			}
		}
	})
}
