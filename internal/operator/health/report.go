package health

import (
	"cmp"
	"errors"
	"net/http"

	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// NewReport converts the result of endpoint.FetchHealth.
func NewReport(daemons *fleet.Fleet, endpoint *fleet.Endpoint, answer daemon.Health, err error) Report {
	report := Report{Identity: endpoint.GetIdentity(), Ready: answer.Ready, Alarms: answer.Alarms}
	report.Name = cmp.Or(report.Name, endpoint.Address)
	switch {
	case report.Role == identity.RoleRepo && daemons.HasMemberCredentials() && httpapi.GetStatus(err) == http.StatusForbidden:
		report.IsLedgerOnly = true
	case err != nil:
		report.Error = cmp.Or(errors.Unwrap(err), err).Error() // The outer error only names the daemon.
	}
	return report
}
