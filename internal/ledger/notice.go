package ledger

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/model"
)

const (
	// RetiredKeyRetention outlasts a manifest, and so any view that still holds the key.
	RetiredKeyRetention = 8 * 24 * time.Hour
	// MaxRetiredKeyCount limits Notices.Retired. No member has more than maxRetiredPerMember of them.
	MaxRetiredKeyCount  = 8192
	maxRetiredPerMember = 1024
	// maxPendingRetirementCount bounds editor.pendingRetirements.
	maxPendingRetirementCount = 512
)

// Notices accompanies a cache's read. A cache with revocation records gets only EndedManifests and SigningStops. The other
// lists serve caches of release 0.3.0, and decide which commands advance the serial.
type Notices struct {
	// Version changes with the lists.
	Version uint64 `json:"version"`
	// Revoked lists the keys that the federation has revoked. A cache drops them, under any ASN.
	Revoked []KeyRevocation `json:"revoked,omitempty"`
	// Retired lists, the oldest first, the recently withdrawn keys whose revocation was scheduled and whose
	// router has had no emergency since.
	Retired []RetiredKey `json:"retired,omitempty"`
	// Withheld lists the revoked keys whose certificate is still published. A cache drops them while they are listed.
	Withheld []model.KeyID `json:"withheld,omitempty"`
	// EndedManifests holds, by member, the number of the last manifest whose origins the federation has ended.
	EndedManifests map[uint32]*big.Int `json:"ended_manifests,omitempty"`
	SigningStops   []SigningStop       `json:"signing_stops,omitempty"`
}

// SigningStop lists the keys that an Order has left. Their routers must stop signing with them at the time At.
type SigningStop struct {
	At   time.Time     `json:"at"`
	Keys []model.KeyID `json:"keys"`
}

// KeyRevocation is the trust anchor's statement that a router key is revoked. Signature covers only the SKI.
type KeyRevocation struct {
	model.KeyID
	Signature []byte `json:"signature"`
}

// RetiredKey is a key that left the views in a scheduled rollover.
type RetiredKey struct {
	model.KeyID
	WithdrawnAt time.Time `json:"withdrawn_at"`
}

type retirement struct {
	RetiredKey
	router memberName
	// isHidden omits the key from Notices.Retired. Replicas of every release must still change Notices.Version for it.
	isHidden bool
	// recordedAt is the time of its entry. The earlier elements that are RetiredKeyRetention older leave the list.
	recordedAt time.Time
}

func encodeRevocationInput(ski model.SKI) []byte {
	return append([]byte("pathseal key revocation v1"), ski[:]...)
}

// SignKeyRevocation returns the Proof of a KindKeyRevokedByFederation. anchorKey is the trust anchor's RSA key.
func SignKeyRevocation(anchorKey crypto.Signer, ski model.SKI) ([]byte, error) {
	digest := sha256.Sum256(encodeRevocationInput(ski))
	return anchorKey.Sign(rand.Reader, digest[:], crypto.SHA256)
}

// Verify checks that one of anchors, the trust anchor's current and earlier certificates, signed r.
func (r KeyRevocation) Verify(anchors ...*x509.Certificate) error {
	for _, anchor := range anchors {
		if anchor.CheckSignature(x509.SHA256WithRSA, encodeRevocationInput(r.SKI), r.Signature) == nil {
			return nil
		}
	}
	return fmt.Errorf("the revocation of key %s is not signed by the trust anchor", r.SKI)
}

// GetNoticesVersion returns Notices.Version.
func (s *State) GetNoticesVersion() uint64 { return s.notices.Version }

// GetNotices returns the notices whose changes advance the serial.
func (s *State) GetNotices() Notices {
	notices := s.notices
	for _, retired := range s.retired {
		if !retired.isHidden {
			notices.Retired = append(notices.Retired, retired.RetiredKey)
		}
	}
	return notices
}

// retireKey lists key as retired if it has become so.
func (e *editor) retireKey(key Key, entry *Entry) {
	if key.Cause != CauseScheduled || key.WithdrawnAt.IsZero() || e.isRouterExposed(&key) {
		return
	}
	isHidden := e.isRetirementInvalid(&key, entry, e.GetRouter(key.Member, key.Router).latestCompromiseAt)
	e.pendingRetirements = append(e.pendingRetirements, retirement{
		RetiredKey{key.KeyID, key.WithdrawnAt}, memberName{key.Member, key.Router}, isHidden, entry.Time,
	})
	if len(e.pendingRetirements) == maxPendingRetirementCount {
		e.mergeRetirements()
	}
	e.notices.Version = entry.Position
}

// mergeRetirements has the effect of adding the pending retirements one at a time. Unless a limit could
// remove an element, it needs one pass for all, which keeps the replay of a long log linear.
func (e *editor) mergeRetirements() {
	pending := e.pendingRetirements
	e.pendingRetirements = pending[:0]
	if len(pending) > 1 {
		if joined := slices.Concat(e.retired, pending); isWithinRetirementLimits(joined) {
			e.retired = removeOldRetirements(joined, len(pending))
			return
		}
	}
	for _, added := range pending {
		e.retired = removeOldRetirements(append(slices.Clip(e.retired), added), 1)
	}
}

func isWithinRetirementLimits(list []retirement) bool {
	counts := map[uint32]int{}
	for index := range list {
		member := list[index].router.member
		if counts[member]++; counts[member] > maxRetiredPerMember {
			return false
		}
	}
	return len(list) <= MaxRetiredKeyCount
}

// removeOldRetirements removes, in place, the elements of list that its last addedCount elements displace.
func removeOldRetirements(list []retirement, addedCount int) []retirement {
	var oldest time.Time
	lastMember, memberCount, start := list[len(list)-1].router.member, 0, len(list)
	for index, retired := range slices.Backward(list) {
		if retired.router.member == lastMember {
			memberCount++
		}
		isOverLimit := len(list)-start == MaxRetiredKeyCount || retired.router.member == lastMember && memberCount > maxRetiredPerMember
		if !isOverLimit && !retired.WithdrawnAt.Before(oldest) {
			start--
			list[start] = retired
		}
		if index >= len(list)-addedCount {
			oldest = clock.SelectLater(oldest, retired.recordedAt.Add(-RetiredKeyRetention))
		}
	}
	return list[start:]
}

// isRetirementInvalid reports whether another member published key first, or whether a recovery has put entry
// after an emergency or an end of the enrolment that followed the key's revocation.
func (s *State) isRetirementInvalid(key *Key, entry *Entry, compromisedAt time.Time) bool {
	original, _ := s.FindKey(key.SKI)
	return original.Member != key.Member && original.KeyID == key.KeyID || s.isEnrolmentEnded(entry) || compromisedAt.After(key.GetCauseTime())
}

// findStatedTime returns decision.At before its normalization, since replicas of every release must order two decisions alike.
func (s *State) findStatedTime(decision Decision) time.Time {
	if !decision.At.Equal(time.Unix(0, 0)) {
		return decision.At
	}
	entry := s.log.getEntry(s.log.findIndexAfter(decision.Position - 1))
	return entry.GetEventTime()
}

// dropRetiredKeys makes the keys that isCompromised accepts compromised ones.
func (e *editor) dropRetiredKeys(entry *Entry, isCompromised func(retirement) bool) {
	e.mergeRetirements()
	if slices.ContainsFunc(e.retired, isCompromised) {
		e.retired = slices.DeleteFunc(slices.Clone(e.retired), isCompromised)
		e.notices.Version = entry.Position
	}
}

// markCompromised records that a router's keys, the retired ones too, may be compromised. A key whose router has no name may be this
// router's.
func (e *editor) markCompromised(member uint32, name string, entry *Entry) {
	if name != "" {
		router := e.editRouter(member, name)
		router.compromise = newDecision(entry)
		router.latestCompromiseAt = clock.SelectLater(router.latestCompromiseAt, router.compromise.At)
		if key, _ := e.GetKey(member, entry.SKI); entry.Kind != KindQuarantined && entry.Kind != KindEmergencyRequested &&
			e.precedesRetiredKey(router, &key) {
			router.partialEndPosition = entry.Position
			router.partialEndActivatedAt = clock.SelectLater(router.partialEndActivatedAt, key.ActivatedAt)
		} else if !e.keepsRetiredKeys(router, entry) {
			router.retirementEnd, router.latestRetirementEndAt = router.compromise, router.latestCompromiseAt
		}
	}
	e.dropRetiredKeys(entry, func(retired retirement) bool {
		return retired.router.member == member && (name == "" || retired.router.name == "" || retired.router.name == name)
	})
}
