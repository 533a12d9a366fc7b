package policy

import (
	"fmt"

	"pathseal.example/pathseal/internal/rpki/aspa"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// CheckImportRules refuses an import rule that has a condition or an action without effect.
func (p *Peer) CheckImportRules() error {
	seesInvalidOrigins := p.Import.AcceptInvalidOrigins || p.Import.AcceptBlackhole
	for _, r := range p.Import.Chain.rules {
		switch {
		case r.prependCount > 0:
			return fmt.Errorf("%s: prepend_count applies only to exports, because a received path may be signed", r.label)
		case r.nextHop.keyword != "" && r.nextHop.keyword != nextHopDiscard:
			return fmt.Errorf("%s: set_next_hop %q does not apply in this direction", r.label, r.nextHop.keyword)
		case r.pathState == pathStateLocal:
			return fmt.Errorf("%s: path_state %q never holds for a received route", r.label, r.pathState)
		case r.hasOriginState && r.originState == roa.Invalid && r.action != actionReject && !seesInvalidOrigins:
			return fmt.Errorf("%s: origin_state \"invalid\" requires accept_invalid_origins = true", r.label)
		case r.aspaState == aspa.Invalid.String() && r.action != actionReject && p.isExternal() && !p.Import.AcceptInvalidASPA:
			return fmt.Errorf("%s: aspa_state \"invalid\" requires accept_invalid_aspa = true", r.label)
		}
	}
	return nil
}

// CheckExportRules refuses an export rule that has a condition or an action without effect.
func (p *Peer) CheckExportRules() error {
	for _, r := range p.Export.Chain.rules {
		switch {
		case r.nextHop.keyword == nextHopDiscard:
			return fmt.Errorf("%s: set_next_hop %q does not apply in this direction", r.label, r.nextHop.keyword)
		case r.aspaState != "":
			return fmt.Errorf("%s: aspa_state applies only to imports; have an import rule add a community, and match that", r.label)
		case r.prependCount > 0 && p.Role == RoleInternal:
			return fmt.Errorf("%s: prepend_count applies only to a peer in another AS", r.label)
		case r.localPref != nil && p.Role != RoleInternal:
			return fmt.Errorf("%s: set_local_pref on export applies only to a peer in the router's own AS", r.label)
		}
	}
	return nil
}
