package repo

import (
	"errors"
	"maps"
	"net/http"
	"slices"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

func (r *replica) registerArchiveRoutes(mux *httpapi.Mux) {
	rule := httpapi.AllowFederation(identity.RoleCache)
	points := &validator{superseded: new(ledger.State)}
	httpapi.HandleJSON(mux, "POST "+api.PathArchiveIndex, rule, r.readArchiveIndex)
	trustRule := httpapi.AllowFederation(identity.RoleCache, identity.RoleHostedCA)
	httpapi.HandleJSON(mux, "POST "+api.PathArchiveTrust, trustRule, func(request *http.Request, trust api.Trust) (struct{}, error) {
		return struct{}{}, r.mergeTrust(request.Context(), trust)
	})
	httpapi.HandleQuery(mux, "POST "+api.PathArchivePoint, rule, func(request *http.Request) (version api.PointVersion, err error) {
		var point api.ArchivedPoint
		if err := httpapi.ReadBoundedJSON(request, identity.FederationASN, publication.MaxMessageBytes, &point); err != nil {
			return version, err
		}
		if point.Rollover.CARolloverRecord, err = verifyRollover(r.process.Credentials, point.ASN, point.Rollover); err != nil {
			if point.Rollover.Version > r.view.Load().state.Trust.Rollovers[point.ASN].Version {
				r.process.Logger.Warn("CA key rollover not restored", "asn", point.ASN, "reason", err)
			}
			point.Rollover = api.AttestedRollover{}
		}
		if err := r.mergePoint(request.Context(), points, point); err != nil && !errors.Is(err, errPointNotRestored) {
			return version, err
		}
		return publication.ComputePointVersion(r.view.Load().state.getPublisher(point.ASN).Objects), nil
	})
}

// markArchiveChange makes a state under construction list owner in the next api.ArchiveIndex.
func (s *state) markArchiveChange(owner *publisher) {
	s.ArchiveVersion++
	owner.ArchiveVersion = s.ArchiveVersion
}

func (r *replica) readArchiveIndex(request *http.Request, cursor api.ArchiveCursor) (index api.ArchiveIndex, err error) {
	view, err := r.readConfirmed(request.Context())
	if err != nil {
		return index, err
	}
	current := view.state
	index.Cursor = api.ArchiveCursor{Epoch: current.Position.Epoch, Version: current.ArchiveVersion}
	index.IsComplete = cursor.Epoch != index.Cursor.Epoch || cursor.Version > index.Cursor.Version
	index.TrustHash = current.Trust.formatHash()
	if cursor == index.Cursor {
		return index, nil
	}
	for _, asn := range slices.Sorted(maps.Keys(current.Publishers)) {
		owner := current.Publishers[asn]
		if !index.IsComplete && owner.ArchiveVersion <= cursor.Version {
			continue
		}
		network := api.NetworkIndex{
			Log: authority.ID{ASN: asn, Enrolment: owner.Log.Enrolment}, Head: owner.Log.Chain.GetHash(),
		}
		if record := current.Trust.Rollovers[asn]; record.Version > 0 {
			if network.Rollover, err = attestRollover(r.process.Credentials, asn, record); err != nil {
				return index, err
			}
		}
		if index.IsComplete {
			network.Point = publication.ComputePointVersion(owner.Objects)
			if network.CommitAttestations, err = r.attestTrailingCommits(owner.Log.Chain); err != nil {
				return index, err
			}
		}
		index.Networks = append(index.Networks, network)
	}
	return index, nil
}
