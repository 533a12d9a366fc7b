package repo

import (
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// readServable is readConfirmed for validators. A recovered disk may lack keys that are in use and hold
// revoked ones, so its content is withheld until the running CAs have had time to publish again.
// The trust anchor is exempt, because it needs a member's ROAs to publish that member's revocation.
func (r *replica) readServable(request *http.Request) (*replicaView, error) {
	ctx := request.Context()
	view, err := r.readConfirmed(ctx)
	if err != nil || !view.state.IsRepublishing {
		return view, err
	}
	if caller := httpapi.GetCaller(request); caller.Role == identity.RoleCA && caller.IsFederation() {
		return view, nil
	}
	if remaining := r.cycle.RepublicationPeriod() - time.Duration(r.servedNanoseconds.Load()); remaining > 0 {
		return nil, httpapi.Errorf(http.StatusServiceUnavailable,
			"the CAs are publishing again after `repo recover`; RRDP resumes in %s", remaining.Round(time.Second))
	}
	_, err = r.commitCommand(ctx, func(current *state) (*command, error) {
		if !current.IsRepublishing || current.Position.Epoch != view.state.Position.Epoch {
			return nil, nil
		}
		return &command{EndsRepublication: true}, nil
	})
	return view, err
}
