package egress

import (
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/view"
	"pathseal.example/pathseal/internal/rpki/roa"
)

// maxSharedRuleChangeCount bounds the search for an equal change.
const maxSharedRuleChangeCount = 16

// ruleChanges lets the senders with the same change of filters and rules, such as the peers of a group, share one scan of the table.
type ruleChanges struct {
	mutex sync.Mutex
	// unscanned holds the changes whose scan has not started, so it will follow the switch of each sender that joins.
	unscanned []*sharedRuleChange
}

type sharedRuleChange struct {
	policy.RuleChange
	origins *view.Origins
	// findAffected returns at least the prefixes for which a sender's result differs. The caller must not change them.
	findAffected func() *rib.Set
}

// shareRuleChange needs the transaction that switches from previous to next. It returns nil if any prefix can be affected.
func (p *Pipeline) shareRuleChange(previous, next *policy.Export) *sharedRuleChange {
	change, isOnlyChange := previous.GetRuleChange(next)
	if !isOnlyChange {
		return nil
	}
	changes := &p.ruleChanges
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	for _, shared := range changes.unscanned {
		if shared.origins == p.origins && shared.Equal(change) {
			return shared
		}
	}
	if len(changes.unscanned) == maxSharedRuleChangeCount {
		return nil
	}
	shared := &sharedRuleChange{RuleChange: change, origins: p.origins}
	usesOriginState := previous.UsesOriginState() || next.UsesOriginState()
	shared.findAffected = sync.OnceValue(func() *rib.Set { return p.scanRuleChange(shared, usesOriginState) })
	changes.unscanned = append(changes.unscanned, shared)
	return shared
}

func (p *Pipeline) scanRuleChange(shared *sharedRuleChange, usesOriginState bool) *rib.Set {
	changes := &p.ruleChanges
	changes.mutex.Lock()
	changes.unscanned = slices.DeleteFunc(changes.unscanned, func(other *sharedRuleChange) bool { return other == shared })
	changes.mutex.Unlock()
	var attributes policy.Attributes
	return p.findPrefixes(rib.WholeTable(), func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
		tx.LoadAccepted(route.Path, &attributes)
		attributes.IsUnsigned = route.State == model.RouteUnsigned
		prefix, originState := tx.GetPrefix(index), roa.NotFound
		if usesOriginState {
			originState = shared.origins.Validate(prefix.Netip(), attributes.GetOriginASN(p.options.ASN))
		}
		return shared.MayChangeResult(&attributes, prefix, originState)
	})
}
