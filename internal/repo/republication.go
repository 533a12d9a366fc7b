package repo

import (
	"net/http"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// readServable is readConfirmed for validators.
func (r *replica) readServable(request *http.Request) (*replicaView, error) {
	view, err := r.readConfirmed(request.Context())
	if err == nil {
		err = r.checkServable(request, view)
	}
	return view, err
}

// checkServable decides whether validators may read view. A recovered disk may lack keys that are in use and hold
// revoked ones, so its content is withheld until the running CAs have had time to publish again. So is content whose
// manifests expired during an outage; see resumption.
// The trust anchor is exempt, because it needs a member's ROAs to publish that member's revocation.
func (r *replica) checkServable(request *http.Request, view *replicaView) error {
	if caller := httpapi.GetCaller(request); caller.Role == identity.RoleCA && caller.IsFederation() {
		return nil
	}
	remaining := r.cycle.RepublicationPeriod() - r.resumption.observeAvailability(clock.Now(), r.cycle)
	if remaining > 0 && r.resumption.hasExpiredOrigins(view.state, r.clock.GetTime()) {
		return httpapi.Errorf(http.StatusServiceUnavailable,
			"manifests have expired during an outage; RRDP resumes once they are reissued, or in %s", remaining.Round(time.Second))
	}
	if !view.state.IsRepublishing {
		return nil
	}
	if remaining := r.cycle.RepublicationPeriod() - time.Duration(r.servedNanoseconds.Load()); remaining > 0 {
		return httpapi.Errorf(http.StatusServiceUnavailable,
			"the CAs are publishing again after `repo recover`; RRDP resumes in %s", remaining.Round(time.Second))
	}
	_, err := r.commitCommand(request.Context(), func(current *state) (*command, error) {
		if !current.IsRepublishing || current.Position.Epoch != view.state.Position.Epoch {
			return nil, nil
		}
		return &command{EndsRepublication: true}, nil
	})
	return err
}
