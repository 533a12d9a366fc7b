package publication

import "fmt"

// Quotas of one member. The largest member of a federation with 950,000 prefixes stays below them.
const (
	MaxROAPayloadCount = 1_000_000
	MaxROAObjectCount  = 10_000
	MaxROABytes        = 48 << 20
	// MaxOtherObjectCount and MaxOtherBytes limit the files other than ROAs, manifests and CRLs:
	// eight certificates for each of 1,024 routers.
	MaxOtherObjectCount = 8192
	MaxOtherBytes       = 12 << 20
	MaxRecordBytes      = 2 << 20
	// MaxRevocationCount is the length from which a CRL's successor may drop entries, so that a CRL
	// never reaches the size limit of an object.
	MaxRevocationCount = 50_000
)

// ROAUsage measures a set of ROAs.
type ROAUsage struct{ PayloadCount, ObjectCount, ByteCount int }

// CheckQuota returns an error if u exceeds the quota of one member.
func (u ROAUsage) CheckQuota() error {
	switch {
	case u.PayloadCount > MaxROAPayloadCount:
		return fmt.Errorf("%d ROA payloads exceed a member's quota of %d", u.PayloadCount, MaxROAPayloadCount)
	case u.ObjectCount > MaxROAObjectCount:
		return fmt.Errorf("%d ROA objects (at least one per origin AS) exceed a member's quota of %d", u.ObjectCount, MaxROAObjectCount)
	case u.ByteCount > MaxROABytes:
		return fmt.Errorf("%d bytes of ROAs exceed a member's quota of %d", u.ByteCount, MaxROABytes)
	}
	return nil
}
