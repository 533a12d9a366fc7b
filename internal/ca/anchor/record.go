package anchor

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"time"

	"pathseal.example/pathseal/internal/ca/publisher"
	"pathseal.example/pathseal/internal/node/api"
)

// anchorRecord is the trust anchor's record in the repository: the progress of the prefix removals, which replicas read.
type anchorRecord struct {
	api.AnchorRecord
	// AnnouncedAt has the keys of Removals.
	AnnouncedAt map[uint32]time.Time `json:"announced_at,omitempty"`
	releasedRecord
}

func newAnchorRecord(removals map[uint32]pendingRemoval) anchorRecord {
	record := anchorRecord{
		AnchorRecord: api.AnchorRecord{Version: api.AnchorRecordVersion, Removals: map[uint32]api.PrefixRemoval{}},
		AnnouncedAt:  map[uint32]time.Time{},
	}
	for asn, removal := range removals {
		record.Removals[asn], record.AnnouncedAt[asn] = removal.PrefixRemoval, removal.announcedAt
	}
	return record
}

func (r anchorRecord) listRemovals() map[uint32]pendingRemoval {
	removals := map[uint32]pendingRemoval{}
	for asn, removal := range r.Removals {
		if announcedAt := cmp.Or(r.AnnouncedAt[asn], r.Replacements[asn].AnnouncedAt); !announcedAt.IsZero() {
			removals[asn] = pendingRemoval{removal, announcedAt}
		}
	}
	return removals
}

func (r anchorRecord) encodeJSON() []byte {
	content, _ := json.Marshal(r) // These types always encode.
	return content
}

// adoptRecord returns the record of the first read-back. Afterwards this process has the latest one.
func (a *anchorDaemon) adoptRecord(content []byte) (record anchorRecord) {
	if len(content) == 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.encodedRecord = newAnchorRecord(nil).encodeJSON() // An empty record need not be written.
	} else if err := json.Unmarshal(content, &record); err != nil {
		a.Daemon.Logger.Warn("the trust anchor's record is unreadable and will be replaced", "error", err)
		return anchorRecord{}
	}
	return record
}

// announceRemovals requires the mutex. It is called for an acknowledged publication, so an announcement
// is withdrawn only after its certificate has been published.
func (a *anchorDaemon) announceRemovals(removals map[uint32]pendingRemoval) {
	if content := newAnchorRecord(removals).encodeJSON(); !bytes.Equal(content, a.encodedRecord) {
		a.encodedRecord = content
		a.Publisher.SetRecord(&publisher.Record{Content: content, Acknowledge: func(context.Context) {}})
	}
}
