package authority

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/ledger"
)

const (
	// maxSubjectCount bounds the versions of a checkpoint, and maxRetainedCount its retained events.
	maxSubjectCount  = 1 << 18
	maxRetainedCount = MaxEventCount / 2
	// maxRetainedKeyCount bounds the emergency revocations among them. The revocation records have all.
	maxRetainedKeyCount = 1024
	// maxVersionsBytes limits the JSON of a result of Versions.encode.
	maxVersionsBytes = 64 << 20
)

// Version orders the decisions about one subject, in every branch of a log. It is the decision's Unix time in microseconds on the
// repository's clock, or more if that is needed to exceed the version that the decision replaces. A replay keeps it.
type Version int64

// AssumedVersion is for an event that fills a gap in what its author knows. Every decision that a holder returns replaces it.
const AssumedVersion Version = 1

// AllQueuedSubject is the subject of an event that supersedes every earlier event in the outbox of any host.
const AllQueuedSubject = "queued"

// NewVersion returns the version of a decision at decidedAt.
func NewVersion(decidedAt time.Time) Version {
	return max(AssumedVersion, Version(decidedAt.UnixMicro()))
}

// Subjects is the part of a Fold that says what its events change.
type Subjects interface {
	// GetSubject names what event changes. An event with the subject "" only adds to a set, so a replay never skips it.
	GetSubject(event Event) string
}

// Splitter is an optional part of a Fold, for events that change several subjects.
type Splitter interface {
	// ListSubjects replaces GetSubject for event, unless it returns nil.
	ListSubjects(event Event) []string
	// SelectSubjects returns event with only the subjects that isSelected accepts.
	SelectSubjects(event Event, isSelected func(subject string) bool) Event
}

// ListSubjects returns everything that event changes.
func ListSubjects(fold Subjects, event Event) []string {
	if splitter, canSplit := fold.(Splitter); canSplit {
		if subjects := splitter.ListSubjects(event); subjects != nil {
			return subjects
		}
	}
	if subject := fold.GetSubject(event); subject != "" {
		return []string{subject}
	}
	return nil
}

// SelectSubjects returns the part of event whose subjects isSelected accepts, which is all of an event without one.
func SelectSubjects(fold Subjects, event Event, isSelected func(subject string) bool) []Event {
	subjects := ListSubjects(fold, event)
	switch selectedCount := len(slices.DeleteFunc(slices.Clone(subjects), func(subject string) bool { return !isSelected(subject) })); {
	case selectedCount == len(subjects):
		return []Event{event}
	case selectedCount == 0:
		return nil
	}
	return []Event{fold.(Splitter).SelectSubjects(event, isSelected)}
}

// Versions is what a merge needs besides the states. A checkpoint keeps it, so that no merge needs earlier commits. It is immutable.
type Versions struct {
	// bySubject also has the subjects that were deleted.
	bySubject map[string]Version
	// floor is the version of every other subject. It is 0 until versions are dropped, by a limit or by a checkpoint of v0.4.0.
	floor Version
	// retained holds the last event about each condition that the ledger must have, in the form of Commit.ListImportedEvents.
	retained map[string]Event
}

// NewVersions returns the versions of a state that no log has yet.
func NewVersions(bySubject map[string]Version) Versions {
	return Versions{bySubject: bySubject}.clone()
}

// GetVersion returns the version of the last decision about subject.
func (v Versions) GetVersion(subject string) Version { return cmp.Or(v.bySubject[subject], v.floor) }

// HasDecision reports whether subject has a version of its own, and not the floor.
func (v Versions) HasDecision(subject string) bool { return v.bySubject[subject] != 0 }

// GetActor returns the actor of the last decision about subject if a checkpoint retains that, and otherwise "".
func (v Versions) GetActor(subject string) string { return v.retained[subject].Actor }

// AssignVersions returns events with a version for each that has a subject: its own or else now, but after every version that it replaces.
func (v Versions) AssignVersions(fold Subjects, events []Event, now Version) []Event {
	events = slices.Clone(events)
	for index := range events {
		event := &events[index]
		for _, subject := range ListSubjects(fold, *event) {
			event.Version = max(cmp.Or(event.Version, now), v.GetVersion(subject)+1)
		}
	}
	return events
}

// getRetentionKey returns "" for an event that no checkpoint retains.
func getRetentionKey(fold Subjects, event Event) string {
	switch {
	case event.Kind == ledger.KindKeyRevokedByFederation, event.Kind == ledger.KindReplacementOrdered, event.Kind == ledger.KindGatesExempted,
		event.Kind == ledger.KindKeyRevoked && event.Cause == ledger.CauseEmergency:
		return fmt.Sprintf("%s/%d/%s/%s/%s", event.Kind, event.Member, event.Router, event.SKI, event.ID)
	case event.IsReversible():
		return fold.GetSubject(event)
	}
	return ""
}

// compareRetained orders two events with one retention key. Those without a subject have no version.
func compareRetained(x, y Event) int {
	return cmp.Or(cmp.Compare(x.Version, y.Version), x.OccurredAt.Compare(y.OccurredAt))
}

// ApplyEvents returns the versions after events, each of which has its version.
func (v Versions) ApplyEvents(fold Subjects, events []Event) Versions {
	isShared := true
	for _, event := range events {
		subjects, key := ListSubjects(fold, event), getRetentionKey(fold, event)
		if isShared && (len(subjects) > 0 || key != "") {
			v, isShared = v.clone(), false
		}
		for _, subject := range subjects {
			// An operator's commit, or one of v0.4.0, has only its time, which may precede the version that it replaces.
			if previous := v.bySubject[subject]; event.Version < previous {
				v.bySubject[subject] = previous + 1
			} else {
				v.bySubject[subject] = event.Version
			}
		}
		event.Version = v.bySubject[key] // It is 0 without a subject.
		if key != "" && (len(subjects) > 0 || compareRetained(event, v.retained[key]) > 0) {
			v.retained[key] = event
		}
	}
	return v
}

func (v Versions) clone() Versions {
	v.bySubject, v.retained = maps.Clone(v.bySubject), maps.Clone(v.retained)
	if v.bySubject == nil {
		v.bySubject = map[string]Version{}
	}
	if v.retained == nil {
		v.retained = map[string]Event{}
	}
	return v
}

// Merge returns the later version of each subject, and the retained events of other that v lacks.
func (v Versions) Merge(fold Subjects, other Versions) (merged Versions, missing []Event) {
	merged = v.clone()
	merged.floor = max(v.floor, other.floor)
	for _, side := range []Versions{v, other} {
		for subject := range side.bySubject {
			merged.bySubject[subject] = max(v.GetVersion(subject), other.GetVersion(subject))
			if kind := side.retained[subject].Kind; kind == ledger.KindQuarantined || kind == ledger.KindQuarantineLifted {
				merged.bySubject[subject] = max(v.bySubject[subject], other.bySubject[subject]) // See SelectLater.
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(other.retained)) {
		event := other.retained[key]
		if compareRetained(event, v.retained[key]) > 0 && len(v.SelectLater(fold, event)) > 0 {
			merged.retained[key], missing = event, append(missing, event)
		}
	}
	return merged, missing
}

// SelectLater returns the part of events that no decision in v has superseded.
func (v Versions) SelectLater(fold Subjects, events ...Event) (selected []Event) {
	for _, event := range events {
		selected = append(selected, SelectSubjects(fold, event, func(subject string) bool {
			// No state has a quarantine, so the floor does not account for one.
			return event.Version > v.GetVersion(subject) || event.Kind == ledger.KindQuarantined && v.bySubject[subject] == 0
		})...)
	}
	return selected
}

// encodedVersions groups the subjects by version, because one event can have many.
type encodedVersions struct {
	Floor    Version              `json:"floor,omitempty"`
	Subjects map[Version][]string `json:"subjects,omitempty"`
}

// encode returns the versions of the latest maxSubjectCount subjects as compressed JSON. The floor replaces the others.
func (v Versions) encode() []byte {
	encoded := encodedVersions{v.floor, map[Version][]string{}}
	for subject, version := range v.bySubject {
		encoded.Subjects[version] = append(encoded.Subjects[version], subject)
	}
	count := len(v.bySubject)
	for _, version := range slices.Sorted(maps.Keys(encoded.Subjects)) {
		if count > maxSubjectCount {
			count, encoded.Floor = count-len(encoded.Subjects[version]), max(encoded.Floor, version)
			delete(encoded.Subjects, version)
		}
		slices.Sort(encoded.Subjects[version])
	}
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	_ = errors.Join(json.NewEncoder(compressor).Encode(encoded), compressor.Close()) // Neither the type nor the buffer can fail.
	return content.Bytes()
}

// decodeVersions parses a result of Versions.encode.
func decodeVersions(content []byte) (Versions, error) {
	var encoded encodedVersions
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(decompressor, maxVersionsBytes)).Decode(&encoded)
	}
	if err != nil {
		return Versions{}, fmt.Errorf("the versions of a checkpoint: %w", err)
	}
	decoded := Versions{floor: encoded.Floor}.clone()
	for version, subjects := range encoded.Subjects {
		for _, subject := range subjects {
			decoded.bySubject[subject] = max(decoded.bySubject[subject], version)
		}
	}
	return decoded, nil
}

// SetVersions adds to c, which has a checkpoint, the versions of that state.
func (c *Commit) SetVersions(versions Versions) {
	c.Versions, c.Retained = versions.encode(), nil
	for _, key := range slices.Sorted(maps.Keys(versions.retained)) {
		c.Retained = append(c.Retained, versions.retained[key])
	}
	slices.SortStableFunc(c.Retained, func(x, y Event) int { return x.OccurredAt.Compare(y.OccurredAt) })
	keyCount := 0
	for index, event := range slices.Backward(c.Retained) {
		if event.Kind == ledger.KindKeyRevoked {
			if keyCount++; keyCount > maxRetainedKeyCount {
				c.Retained = slices.Delete(c.Retained, index, index+1)
			}
		}
	}
	c.Retained = c.Retained[max(0, len(c.Retained)-maxRetainedCount):]
}

// GetVersions returns the versions of the checkpoint of c. In one of v0.4.0, any subject may have changed until its time.
func (c *Commit) GetVersions(fold Subjects) (Versions, error) {
	switch {
	case c.Versions != nil:
		versions, err := decodeVersions(c.Versions)
		if err != nil {
			return versions, err
		}
		for _, event := range c.Retained {
			versions.retained[getRetentionKey(fold, event)] = event
		}
		return versions, nil
	case c.Revision == 1:
		return Versions{}, nil
	}
	return Versions{floor: NewVersion(c.Time)}, nil
}

// ApplyCommits returns the versions after sequence, which is valid after revision.
func (v Versions) ApplyCommits(fold Subjects, revision uint64, sequence []*Commit) (_ Versions, err error) {
	for index, commit := range slices.Backward(sequence) {
		previousRevision := revision
		if index > 0 {
			previousRevision = sequence[index-1].Revision
		}
		if commit.Versions != nil || commit.Revision != previousRevision+1 {
			if v, err = commit.GetVersions(fold); err != nil {
				return v, err
			}
			sequence = sequence[index:]
			break
		}
	}
	var events []Event
	for _, commit := range sequence {
		events = append(events, commit.ListImportedEvents()...)
	}
	return v.ApplyEvents(fold, events), nil
}
