package repo

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"sync"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
)

// federationQuota limits a sum over all members. The part above sharedLimit is reserved for members
// that stay within reservedPerMember, so large members cannot take the capacity of small ones.
type federationQuota struct {
	unit                                       string
	sharedLimit, totalLimit, reservedPerMember int
}

var (
	// payloadQuota stays below rtr.MaxROACount, which is what a cache can serve.
	payloadQuota = federationQuota{"ROA payloads", 3_000_000, 4_000_000, 50_000}
	byteQuota    = federationQuota{"bytes of ROAs", 192 << 20, 320 << 20, 4 << 20}
)

// checkGrowth lets the trust anchor use the reserve whatever its size: its ROAs are copies of those that the quota has admitted.
// retained is the trust anchor's part of others, which counts only towards totalLimit.
func (q federationQuota) checkGrowth(asn uint32, previous, next, others, retained int) error {
	limit := q.totalLimit
	if asn != 0 && next > q.reservedPerMember {
		limit = min(limit, q.sharedLimit+retained)
	}
	if next > previous && others+next > limit {
		return fmt.Errorf("%d %s, with the %d of other members, exceed the federation's quota of %d", next, q.unit, others, limit)
	}
	return nil
}

// measureROAFiles is measureROAs without the payload count.
func measureROAFiles(objects map[string][]byte) (usage publication.ROAUsage) {
	usage.ObjectCount, usage.ByteCount = measureFiles(objects, publication.IsROA)
	return usage
}

func measureROAs(objects map[string][]byte) publication.ROAUsage {
	usage := measureROAFiles(objects)
	for _, content := range publication.SelectROAs(objects) {
		usage.PayloadCount += rpki.CountROAPayloads(content)
	}
	return usage
}

func measureFiles(objects map[string][]byte, isSelected func(uri string) bool) (objectCount, byteCount int) {
	for uri, content := range objects {
		if isSelected(uri) {
			objectCount++
			byteCount += len(uri) + len(content)
		}
	}
	return objectCount, byteCount
}

func isOtherObject(uri string) bool {
	return !slices.Contains([]string{rpki.ROAExtension, rpki.ManifestExtension, rpki.CRLExtension}, path.Ext(uri))
}

// usageCache remembers each member's ROA usage, so that a publication does not count every other member's payloads.
// It is safe for concurrent use.
type usageCache struct {
	// entries maps an ASN to a usageEntry.
	entries sync.Map
}

type usageEntry struct {
	position model.Position
	usage    publication.ROAUsage
}

func (c *usageCache) getUsage(current *state, asn uint32) publication.ROAUsage {
	owner := current.getPublisher(asn)
	position := model.Position{Epoch: current.Position.Epoch, Serial: owner.LastSerial}
	stored, _ := c.entries.Load(asn)
	entry, _ := stored.(usageEntry)
	if entry.position != position {
		entry = usageEntry{position, measureROAs(owner.Objects)}
		c.entries.Store(asn, entry)
	}
	return entry.usage
}

// checkQuotas refuses only growth, and never that of a manifest or CRL, so it cannot refuse a revocation.
func (c *usageCache) checkQuotas(s *state, asn uint32, nextObjects map[string][]byte, changes []publication.Change) error {
	previousObjects := s.getPublisher(asn).Objects
	previousCount, previousBytes := measureFiles(previousObjects, isOtherObject)
	count, byteCount := measureFiles(nextObjects, isOtherObject)
	if asn != 0 && (count > max(previousCount, publication.MaxOtherObjectCount) ||
		byteCount > max(previousBytes, publication.MaxOtherBytes)) {
		return fmt.Errorf("%d certificates of %d bytes exceed a member's quota of %d and %d bytes",
			count, byteCount, publication.MaxOtherObjectCount, publication.MaxOtherBytes)
	}
	if !slices.ContainsFunc(changes, publication.Change.PublishesROA) {
		return nil
	}
	previous := c.getUsage(s, asn)
	next := measureROAs(nextObjects)
	if err := next.CheckQuota(); err != nil {
		return err
	}
	var others publication.ROAUsage
	for otherASN, other := range s.Publishers {
		if otherASN != asn && other.Membership != membershipRevoked {
			usage := c.getUsage(s, otherASN)
			others.PayloadCount += usage.PayloadCount
			others.ByteCount += usage.ByteCount
		}
	}
	retained := c.getUsage(s, 0)
	if err := payloadQuota.checkGrowth(asn, previous.PayloadCount, next.PayloadCount, others.PayloadCount, retained.PayloadCount); err != nil {
		return err
	}
	return byteQuota.checkGrowth(asn, previous.ByteCount, next.ByteCount, others.ByteCount, retained.ByteCount)
}

// checkUploadQuota applies the byte quotas to uploads, which replicas hold beside the published ROAs.
func (s *state) checkUploadQuota(asn uint32, uploaded map[string][]byte) error {
	usage := measureROAFiles(uploaded)
	otherBytes := 0
	for otherASN, other := range s.Publishers {
		if otherASN != asn && other.Membership != membershipRevoked {
			otherBytes += measureROAFiles(other.Upload.Objects).ByteCount
		}
	}
	retainedBytes := measureROAFiles(s.getPublisher(0).Upload.Objects).ByteCount
	// A member can always replace what it has published.
	return cmp.Or(usage.CheckQuota(),
		byteQuota.checkGrowth(asn, measureROAFiles(s.getPublisher(asn).Objects).ByteCount, usage.ByteCount, otherBytes, retainedBytes))
}
