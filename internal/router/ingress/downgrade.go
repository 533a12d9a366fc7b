package ingress

import (
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// SetDowngradedKeys names all keys of an eBGP peer whose signatures the router ignores. A route whose most recent hop is under
// one of them is imported as an unsigned route, if its other hops are valid. The stored routes change in the background.
func (r *Receiver) SetDowngradedKeys(ids []model.KeyID) {
	next, changed := rib.NewKeySet(ids), rib.NewKeySet(ids)
	for id := range *r.downgradedKeys.Swap(&next) {
		changed[id] = !next[id]
	}
	r.startRevalidation(changed)
}

// SetExpiredKeys names all keys that an eBGP peer has replaced. While the view lacks such a key, a route whose most recent hop
// is under it is invalid and keeps no predecessor. The stored routes change in the background.
func (r *Receiver) SetExpiredKeys(ids []model.KeyID) {
	next := rib.NewKeySet(ids)
	r.expiredKeys.Store(&next)
	if len(next) > 0 {
		r.startRevalidation(next)
	}
}

func (r *Receiver) hasExpiredKey(path *receivedPath) bool {
	keys := *r.expiredKeys.Load()
	if len(keys) == 0 || len(path.Hops) == 0 {
		return false
	}
	id := getKeyID(&path.Hops[0])
	key, _ := r.pipeline.options.GetValidator().FindKey(id)
	return keys[id] && key == nil
}

func (r *Receiver) startRevalidation(changed rib.KeySet) {
	go func() {
		r.WaitForBatches()
		r.pipeline.Revalidate(transition.CauseKeyRemoved, func(tx *rib.ReadTx) rib.Scope { return tx.GetSourceScope(r.source) },
			func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
				return route.Source == r.source && tx.DependsOn(route.Path, changed)
			})
	}()
}

// hasDowngradedKeys means that a change of keys can change the result of the import policy.
func (r *Receiver) hasDowngradedKeys() bool { return len(*r.downgradedKeys.Load()) > 0 }

func (r *Receiver) updateDowngradedFlag(path *receivedPath) {
	path.Flags &^= policy.FlagDowngraded
	if keys := *r.downgradedKeys.Load(); len(keys) > 0 && len(path.Hops) > 0 && keys[getKeyID(&path.Hops[0])] {
		path.Flags |= policy.FlagDowngraded
	}
}
