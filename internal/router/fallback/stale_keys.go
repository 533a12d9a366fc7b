package fallback

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/router/view"
)

// This file handles a router that does not sign under a stale view. None of its routes shows its keys, so it lists them.

// ListStaleKeys returns, sorted, as many of the keys of current as a peer accepts. A nil view has none.
func ListStaleKeys(current *view.View) (ids []model.KeyID) {
	if current == nil {
		return nil
	}
	for index := range min(len(current.Keys), maxAllowedKeyCount) {
		ids = append(ids, current.Keys[index].KeyID)
	}
	return slices.Compact(ids)
}

// ListDisprovedKeys returns those of a peer's staleKeys that current lacks, although it was read after receivedAt, a value of clock.Now.
func ListDisprovedKeys(current *view.View, cycle model.Cycle, staleKeys []model.KeyID, receivedAt time.Duration) (ids []model.KeyID) {
	for _, id := range staleKeys {
		if len(current.FindKeys(id)) == 0 && current.IsReadAfter(receivedAt, id.ASN, cycle) {
			ids = append(ids, id)
		}
	}
	return ids
}
