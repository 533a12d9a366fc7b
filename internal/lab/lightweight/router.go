package lightweight

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/reverse"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/router"
	"pathseal.example/pathseal/internal/router/signer"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// reportingRouter takes keys from its CA, and reports a BGPsec session with each configured peer and no route under any probed key.
// Its view comes from the federation's caches, because its own has no keys.
type reportingRouter struct {
	host     *Host
	settings *router.Config
	signer   *signer.Signer
	sessions []*cacheSession

	mutex  sync.Mutex
	view   *view.View
	report api.RouterReport
}

// cacheSession is the rtr.Handler and the rtr.RevocationReceiver of one cache.
type cacheSession struct {
	owner   *reportingRouter
	address string
	client  *rtr.Client
	cursor  revocation.Cursor
	// probes is guarded by owner.mutex.
	probes []api.Probe
}

func (h *Host) runRouter(ctx context.Context, configPath string) error {
	settings, err := router.LoadConfig(configPath)
	if err != nil {
		return err
	}
	node, err := daemon.New(identity.RoleRouter, settings.Common)
	if err != nil {
		return err
	}
	defer node.Close()
	r := &reportingRouter{host: h, settings: settings}
	r.signer, err = signer.Open(settings.DataDirectory.String(), settings.ASN, model.Cycle(settings.Cycle))
	if err != nil {
		return err
	}
	details := &api.RouterDetails{StartedAt: time.Now(), HoldTime: settings.HoldTime.Duration(), RelayFlags: make([]byte, len(settings.Peers))}
	for _, peer := range settings.Peers {
		details.PeerIDs = append(details.PeerIDs, api.ComputeReporterID(peer.ASN, peer.Name))
	}
	slices.Sort(details.PeerIDs)
	r.report = api.RouterReport{Incarnation: rand.Uint64(), Details: details}
	var tasks []func(context.Context) error
	for _, cache := range settings.Caches {
		session := &cacheSession{owner: r, address: cache.Address}
		session.client = rtr.NewClient(rtr.ClientOptions{
			Address: cache.Address, Credentials: node.Credentials, Cycle: settings.Cycle.Duration(), Handler: session, Revocations: session,
		})
		r.sessions = append(r.sessions, session)
		tasks = append(tasks, func(ctx context.Context) error { session.client.Run(ctx); return nil })
	}
	r.registerRoutes(node.Mux)
	node.SetReady(true)
	dialer := reverse.NewDialer(reverse.DialerOptions{
		Credentials: node.Credentials, Handler: node.Mux, Logger: node.Logger, Cycle: settings.Cycle.Duration(), ObserveOutages: func(error) {},
	})
	dialer.SetAddresses(settings.CAs)
	return node.Run(ctx, append(tasks, dialer.Run)...)
}

func (r *reportingRouter) registerRoutes(mux *httpapi.Mux) {
	applyKeyChange := func(err error) (api.SigningKeyStatus, error) {
		if err == nil {
			r.updateState(func() {})
			err = r.signer.SaveChanges()
		}
		return r.signer.GetStatus(), err
	}
	authorities := httpapi.AllowSameNetwork(identity.RoleCA)
	httpapi.HandleQuery(mux, "GET "+api.PathRouterStatus, httpapi.AllowRead, r.getStatus)
	httpapi.HandleQuery(mux, "GET "+api.PathSigningKey, httpapi.AllowRead, func(*http.Request) (api.SigningKeyStatus, error) {
		return r.signer.GetStatus(), nil
	})
	httpapi.HandleJSON(mux, "POST "+api.PathSigningKey, authorities, func(_ *http.Request, a api.KeyActivation) (api.SigningKeyStatus, error) {
		key, err := signer.ParseKey(a.PrivateKey)
		if err == nil {
			err = r.signer.ActivateKey(a, key, time.Now())
		}
		return applyKeyChange(err)
	})
	httpapi.HandleJSON(mux, "POST "+api.PathSigningKeyStop, authorities,
		func(_ *http.Request, stop api.SigningKeyStop) (api.SigningKeyStatus, error) {
			r.signer.RecordSuspectedKeys(stop.SuspectedSKIs)
			return applyKeyChange(r.signer.StopKeys(stop.Lease, stop.SKIs))
		})
}

func (r *reportingRouter) getStatus(*http.Request) (api.RouterStatus, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := api.RouterStatus{Name: r.settings.Name, ASN: r.settings.ASN, BGPsec: true, SigningSKI: r.signer.GetStatus().SigningSKI}
	status.View.State = "expired"
	if r.report.Fresh {
		status.View = api.ViewStatus{State: "fresh", Epoch: r.view.Position.Epoch, Serial: r.view.Position.Serial, KeyCount: r.view.Keys.Len()}
	}
	return status, nil
}

// updateState calls change, selects the signing key, and sends the report that follows.
func (r *reportingRouter) updateState(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	selection := r.signer.SelectKey(r.view, view.ReadClocks())
	next := r.report
	next.Sequence++
	next.Answers = nil
	if r.view != nil {
		next.Position, next.Fresh = r.view.Position, r.view.ComputeFreshTime(model.Cycle(r.settings.Cycle), clock.Now()) > 0
		next.DegradedASNs = r.view.DegradedASNs
	}
	if ski := r.signer.GetStatus().SigningSKI; ski != next.Details.SigningSKI { // A session sends the details when the pointer changes.
		next.Details = new(*next.Details)
		next.Details.SigningSKI = ski
	}
	var probes []api.Probe
	for _, session := range r.sessions {
		probes = sortedset.Union(probes, session.probes, rtr.CompareProbes)
	}
	for _, probe := range probes {
		next.Answers = append(next.Answers, api.ProbeAnswer{Key: probe.Key, ProbeRound: probe.ProbeRound, Quiescent: true})
	}
	isUrgent := next.Position != r.report.Position || api.NewEmergencyProbeRounds(probes).HasNewZeroAnswer(r.report.Answers, next.Answers)
	r.report = next
	for _, session := range r.sessions {
		session.client.SetReport(&next)
		if isUrgent {
			session.client.ExpediteReport()
		}
		if selection.NeedsRefresh {
			session.client.RequestRefresh()
		}
	}
}

// VerifyAttestation implements rtr.Handler.
func (*cacheSession) VerifyAttestation(model.Attestation) error { return nil }

// HandleUpdate implements rtr.Handler.
func (s *cacheSession) HandleUpdate(update *rtr.Update) {
	if update.Keys.Len() == 0 {
		return
	}
	r := s.owner
	update.Keys = r.host.shareKeys(s.address, update.Keys)
	r.updateState(func() {
		if position := update.Attestation.Position; r.view == nil || position.Compare(r.view.Position) >= 0 {
			r.view = &view.View{Position: position, Attested: true, ReadAt: update.ReadAt, Keys: update.Keys, DegradedASNs: update.DegradedASNs}
		}
	})
}

// HandleProbes implements rtr.Handler.
func (s *cacheSession) HandleProbes(probes []api.Probe) {
	s.owner.updateState(func() { s.probes = probes })
}

// HandleError implements rtr.Handler.
func (s *cacheSession) HandleError(_ error, isConnected bool) {
	if !isConnected {
		s.HandleProbes(nil)
	}
}

// GetRevocationCursor implements rtr.RevocationReceiver.
func (s *cacheSession) GetRevocationCursor() revocation.Cursor { return s.cursor }

// AddRevocations implements rtr.RevocationReceiver.
func (s *cacheSession) AddRevocations(_ []*revocation.Record, next revocation.Cursor, _ clock.Remote) {
	s.cursor = next
}
