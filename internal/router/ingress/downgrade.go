package ingress

import (
	"cmp"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// SetDowngradedKeys names all keys of an eBGP peer whose revocation the router ignores. A route whose most recent hop is under
// one of them is imported as an unsigned route, if its other hops are valid and that hop verifies under listPoints of the key.
// Without points the public key is recovered from a signature. The stored routes change in the background.
func (r *Receiver) SetDowngradedKeys(ids []model.KeyID, listPoints func(model.KeyID) [][65]byte) {
	next, changed := map[model.KeyID]*Key{}, rib.NewKeySet(ids)
	for _, id := range ids {
		next[id] = cmp.Or(NewKey(listPoints(id)), &Key{ski: id.SKI})
	}
	for id := range *r.downgradedKeys.Swap(&next) {
		_, isKept := next[id]
		changed[id] = !isKept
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
	go r.revalidateMatching(transition.CauseKeyRemoved, func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return route.Source == r.source && tx.DependsOn(route.Path, changed)
	})
}

// hasDowngradedKeys means that a change of keys can change the result of the import policy.
func (r *Receiver) hasDowngradedKeys() bool { return len(*r.downgradedKeys.Load()) > 0 }

func (r *Receiver) updateDowngradedFlag(path *receivedPath) {
	path.Flags &^= policy.FlagDowngraded
	path.downgradedKey = nil
	if keys := *r.downgradedKeys.Load(); len(keys) > 0 && len(path.Hops) > 0 {
		if key, isDowngraded := keys[getKeyID(&path.Hops[0])]; isDowngraded {
			path.Flags |= policy.FlagDowngraded
			path.downgradedKey = key
		}
	}
}
