package egress

import (
	"maps"
	"slices"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/policy"
	"pathseal.example/pathseal/internal/router/rib"
)

// SetUnsignedKeys names all keys, which may include the router's own, whose routes the peer gets
// without signatures. It returns once the advertised routes that this changes are queued.
func (s *Sender) SetUnsignedKeys(ids []model.KeyID) { s.replaceKeys(&s.unsignedKeys, ids) }

// SetSignedKeys names all keys whose routes keep their signatures despite SetUnsignedKeys, so that
// the peer can reject them. It returns once the advertised routes that this changes are queued.
func (s *Sender) SetSignedKeys(ids []model.KeyID) { s.replaceKeys(&s.signedKeys, ids) }

// SetAllowedKeys restricts SetUnsignedKeys to the routes whose received hops are all under ids, unless ids is empty.
// It returns once the advertised routes that this changes are queued.
func (s *Sender) SetAllowedKeys(ids []model.KeyID) { s.replaceKeys(&s.allowedKeys, ids) }

// SetWithheldKeys names all keys whose valid or downgraded routes are withdrawn where they would be sent without signatures.
// It returns once the routes that this changes are queued.
func (s *Sender) SetWithheldKeys(ids []model.KeyID) {
	keys := rib.NewKeySet(ids)
	var scope rib.Scope
	s.changeQueues(func(tx *rib.ReadTx) {
		s.withheldKeys = keys
		s.queue.addBulkChanges(&s.queue.withheld)
		s.queue.withheld = rib.Set{}
		scope = tx.GetKeyScope(ids...)
	})
	var downgraded rib.Set
	affected := s.pipeline.findPrefixes(scope, func(tx *rib.ReadTx, index rib.Index, route rib.Route) bool {
		if tx.ReliesOn(route.Path, keys) && isDowngraded(tx, route.Path) {
			downgraded.Add(index)
		}
		return tx.DependsOn(route.Path, keys)
	})
	s.changeQueues(func(*rib.ReadTx) {
		var stripped rib.Set
		stripped.AddIntersection(affected, &s.sentUnsigned)
		s.queue.addBulkChanges(&stripped)
		s.queue.addAdvertisedChanges(&downgraded)
	})
}

// isWithheld reports whether SetWithheldKeys forbids sending the routes of a run without signatures.
func (s *Sender) isWithheld(tx *rib.ReadTx, key runKey) bool {
	if s.canBeSigned(key) {
		return tx.DependsOn(key.path, s.withheldKeys)
	}
	return key.path != 0 && s.bgpsec[key.family] && tx.ReliesOn(key.path, s.withheldKeys) && isDowngraded(tx, key.path)
}

func isDowngraded(tx *rib.ReadTx, path rib.PathID) bool {
	return tx.GetHeader(path).Flags&policy.FlagDowngraded != 0
}

func (s *Sender) replaceKeys(keys *rib.KeySet, ids []model.KeyID) {
	next, changed := rib.NewKeySet(ids), rib.NewKeySet(ids)
	var scope rib.Scope
	s.changeQueues(func(tx *rib.ReadTx) {
		maps.Copy(changed, *keys)
		maps.DeleteFunc(changed, func(id model.KeyID, _ bool) bool { return next[id] == (*keys)[id] })
		if keys == &s.allowedKeys && (len(next) == 0) != (len(*keys) == 0) {
			// The start or end of the restriction affects the keys outside the list.
			listed := changed
			changed = rib.NewKeySet(slices.DeleteFunc(tx.ListKeysInUse(), func(id model.KeyID) bool { return listed[id] }))
		}
		*keys = next
		if keys != &s.unsignedKeys && len(s.unsignedKeys) == 0 {
			return
		}
		for id := range changed {
			scope.Merge(tx.GetKeyScope(id))
		}
		if key := s.pipeline.key; key != nil && s.isSigning() && changed[s.pipeline.getKeyID(key)] {
			s.queue.resignAdvertised(laneEmergency)
		}
	})
	affected := s.pipeline.findPrefixes(scope, func(tx *rib.ReadTx, _ rib.Index, route rib.Route) bool {
		return tx.DependsOn(route.Path, changed)
	})
	s.changeQueues(func(*rib.ReadTx) { s.queue.addAdvertisedChanges(affected) })
}

// isInFallback reports whether the peer has asked for the routes with a path unsigned. key is the router's, or nil.
func (s *Sender) isInFallback(tx *rib.ReadTx, path rib.PathID, key *SigningKey) bool {
	isRequested := tx.DependsOn(path, s.unsignedKeys) || key != nil && s.isSigning() && s.unsignedKeys[s.pipeline.getKeyID(key)]
	return isRequested && !tx.DependsOn(path, s.signedKeys) && (len(s.allowedKeys) == 0 || tx.DependsOnlyOn(path, s.allowedKeys))
}
