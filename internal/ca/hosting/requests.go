package hosting

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/reverse"
	"pathseal.example/pathseal/internal/report"
)

// startTimeout bounds the wait of a request for its CA to start.
const startTimeout = 10 * time.Second

// wrapAPI selects the certificate and the handler by the member that the TLS server name names, or else by the caller's network.
func (h *host) wrapAPI(ownConfig *tls.Config, ownHandler http.Handler) (*tls.Config, http.Handler) {
	ownConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		t := h.getTenant(identity.ParseServerName(hello.ServerName))
		if t == nil {
			return nil, nil
		}
		select {
		case <-t.loaded:
		case <-hello.Context().Done():
		}
		_, config := t.getCredentials()
		return config, nil
	}
	return ownConfig, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller := httpapi.GetCaller(request)
		asn := identity.ParseServerName(request.TLS.ServerName)
		if asn == identity.FederationASN {
			asn = caller.ASN
		}
		handler := ownHandler
		if asn != identity.FederationASN {
			handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { h.serveMember(writer, request, asn) })
		}
		if caller.Role != "" && h.Daemon.Credentials.CheckRevocation(*request.TLS) != nil {
			caller = identity.Identity{} // A connection from before the revocation must not use the limit of its role.
		}
		h.limiter.serveRequest(h.Daemon.Mux, writer, request, caller, handler)
	})
}

func (h *host) serveMember(writer http.ResponseWriter, request *http.Request, asn uint32) {
	// After a takeover every router dials at once, so only other callers change the order of the starts.
	startsCA := httpapi.GetCaller(request).Role != identity.RoleRouter
	waitContext, cancelWait := context.WithTimeout(request.Context(), startTimeout)
	defer cancelWait()
	t := h.getTenant(asn)
	if t == nil || t.isReleased {
		writer.Header().Set("Connection", "close") // It may have another certificate than the member's.
		h.Daemon.Mux.RefuseRequest(writer, request,
			httpapi.Errorf(http.StatusMisdirectedRequest, "this process does not host the CA of AS%d", asn))
		return
	}
	current, isStarted := t.waitForService(waitContext, startsCA)
	if !isStarted {
		h.Daemon.Mux.RefuseRequest(writer, request, httpapi.Errorf(http.StatusServiceUnavailable, "the CA of AS%d is starting", asn))
		return
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	current.handler.ServeHTTP(writer, request.WithContext(ctx))
}

// serveStopped answers in place of the CA until ctx ends: as a standby if failure is nil, and otherwise as a failed CA.
func (t *tenant) serveStopped(ctx context.Context, failure error) {
	refuseRequest := func(writer http.ResponseWriter, _ *http.Request) {
		if failure != nil {
			httpapi.WriteError(writer, httpapi.Errorf(http.StatusServiceUnavailable, "%s", t.describeFailure()))
			return
		}
		httpapi.WriteError(writer, httpapi.Errorf(http.StatusConflict,
			"this process is the standby of the hosted CAs and can change nothing: %s is active", t.host.lease.GetStatus().Holder))
	}
	credentials, _ := t.getCredentials()
	if credentials == nil {
		t.setService(service{ctx: ctx, handler: http.HandlerFunc(refuseRequest), failure: failure})
		<-ctx.Done()
		return
	}
	stopped := t.host.Daemon.NewTenant(credentials, "", func(ctx context.Context, stopped *daemon.Daemon) {
		t.setService(service{ctx: ctx, handler: stopped.Mux, failure: failure})
		<-ctx.Done()
	})
	stopped.Mux.HandleFunc("/v1/", httpapi.AllowPublic, refuseRequest)
	stopped.SetReloadHook(func() error { return nil }) // The next start reads the files.
	var tasks []func(context.Context) error
	if failure != nil {
		stopped.Alarms.Raise(alarmMemberFailed, daemon.SeverityCritical, t.describeFailure())
	} else {
		stopped.SetReadyFunc(t.host.isStandbyReady)
		httpapi.HandleQuery(stopped.Mux, "GET "+api.PathLease, httpapi.AllowRead, func(request *http.Request) (api.LeaseStatus, error) {
			status, err := t.host.getLeaseStatus(request)
			status.State, status.LeaseID = api.LeaseStandby, api.LeaseID{} // Its counter is not comparable with the member's.
			return status, err
		})
		options := reverse.RegistryOptions{Credentials: credentials, MaxRouterCount: report.MaxRoutersPerNetwork}
		tasks = append(tasks, reverse.NewRegistry(stopped.Mux, options).Run, func(ctx context.Context) error {
			return tlsauthority.Membership{Directory: t.getDirectory()}.Run(ctx, stopped, t.host.Settings.Repository)
		})
	}
	_ = stopped.Run(ctx, tasks...) // Neither task can fail.
}

// describeFailure omits the cause, which names the federation's files.
func (t *tenant) describeFailure() string {
	return fmt.Sprintf("the CA of AS%d does not run; the federation's operator sees why in 'federation hosted'", t.asn)
}
