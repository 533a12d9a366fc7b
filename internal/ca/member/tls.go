package member

import (
	"context"

	"pathseal.example/pathseal/internal/authority/logclient"
	"pathseal.example/pathseal/internal/authority/memberlog"
	"pathseal.example/pathseal/internal/ca/tlsauthority"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

func (m *member) openTLSService() *tlsauthority.Service {
	service := m.OpenTLSService(m.log.hostLog)
	// A hosted member whose operators' credentials are all lost has no authority directory to turn to.
	rule := func(server, caller identity.Identity) bool {
		return caller.Role == identity.RoleOperator && (caller.ASN == server.ASN || m.IsHosted() && caller.IsFederation())
	}
	httpapi.HandleJSON(m.Daemon.Mux, "POST "+api.PathTLSRevocations, rule, service.HandleRevocation)
	(&joinServer{member: m, tlsService: service}).registerHandlers()
	return service
}

// recordStandbyCertificates keeps the log's inventory complete while this host is a standby.
func (h *hostLog) recordStandbyCertificates(ctx context.Context) error {
	if h.node.IsHosted() {
		return nil
	}
	return (&tlsauthority.Service{Issuer: h.node.GetTLSIssuer(), Daemon: h.node.Daemon, Log: h}).RunStandby(ctx)
}

// GetInventory implements tlsauthority.Log.
func (h *hostLog) GetInventory() (identity.Inventory, bool) {
	view := h.GetView()
	return view.State.TLSCertificates, view.IsRead && view.Revision > 0
}

// AddRecords implements tlsauthority.Log.
func (h *hostLog) AddRecords(ctx context.Context, records ...identity.CertificateRecord) error {
	_, err := h.Commit(ctx, func(view logclient.View[memberlog.State]) (logclient.Change[memberlog.State], error) {
		events := h.author.RecordTLSCertificates(view.State, records, view.RepositoryTime)
		return logclient.Change[memberlog.State]{Events: events, WithoutLease: true}, nil
	})
	return err
}
