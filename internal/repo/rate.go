package repo

import (
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/rpki"
)

// A member may append writeBurstBytes of each class to the log at once, and then writeBytesPerSecond.
// A command counts as at least minWriteBytes, which allows 32 a second.
const (
	writeBytesPerSecond = 1 << 20
	writeBurstBytes     = 64 << 20
	minWriteBytes       = 32 << 10
)

// writeClass names one of a member's rate limits. They are separate so that no kind of write uses up another's.
type writeClass string

const (
	classUnlimited   writeClass = ""
	classROA         writeClass = "ROA"
	classPublication writeClass = "publication"
	// classReplacement revokes certificates but publishes as many new ones, so it can be repeated without end.
	classReplacement writeClass = "certificate replacement"
	classLease       writeClass = "lease"
	classLedger      writeClass = "ledger"
	classPush        writeClass = "lost commit"
	classState       writeClass = "roster and record"
)

// maxUnlimitedBytes bounds the commit and the record that a revocation may carry without a rate limit.
const maxUnlimitedBytes = 256 << 10

func (c *command) classifyWrite() writeClass {
	class := c.classifyChange()
	if c.ASN == 0 || c.Log == nil {
		return class
	}
	byteCount := 0
	for _, content := range c.Log.listContents() {
		byteCount += len(*content)
	}
	if c.Record != nil {
		byteCount += len(c.Record.Content)
	}
	switch {
	case c.Log.IsPush:
		return classPush
	case !c.Log.StagedHash.IsZero():
		return classROA
	case class != classROA && c.Ledger.isRestricting():
		class = classUnlimited
	}
	if class == classUnlimited && byteCount > maxUnlimitedBytes {
		return classReplacement
	}
	return class
}

// continuesUpload reports whether an earlier command has passed the rate limit for c.
func (c *command) continuesUpload() bool {
	return c.Log != nil && (c.Log.PieceIndex > 0 || len(c.Log.StagedLengths) > 0)
}

// isRestricting reports whether c, which may be nil, belongs to a revocation. The ledger's quota bounds those.
func (c *ledgerCommand) isRestricting() bool {
	return c != nil && slices.ContainsFunc(c.Entries, func(entry ledger.Entry) bool { return entry.Kind.IsRestricting() })
}

func (c *command) classifyChange() writeClass {
	switch {
	case c.ASN == 0:
		return classUnlimited
	case c.LeaseChange != nil:
		return classLease
	case c.Upload != nil || c.Publication != nil && c.Publication.UploadVersion != 0:
		return classROA
	case c.Publication == nil && c.Ledger != nil:
		if c.Ledger.isRestricting() {
			return classUnlimited
		}
		return classLedger
	case c.Publication == nil:
		return classState
	}
	var addedCount, revokedCount int
	for _, change := range c.Publication.Changes {
		if change.PublishesROA() {
			return classROA
		}
		if len(change.Content) > 0 && isOtherObject(change.URI) {
			addedCount++
		}
		if change.OldHash != "" && path.Ext(change.URI) == rpki.CertificateExtension {
			revokedCount++
		}
	}
	switch {
	case revokedCount > addedCount:
		return classUnlimited
	case revokedCount > 0:
		return classReplacement
	}
	return classPublication
}

// writeRates limits how fast each member appends to the log. Every replica charges the commands that
// it applies, so a member gains nothing by using several. It is safe for concurrent use.
type writeRates struct {
	// limiters maps a rateKey to a *rate.Limiter.
	limiters sync.Map
}

type rateKey struct {
	asn   uint32
	class writeClass
}

func (w *writeRates) getLimiter(asn uint32, class writeClass) *rate.Limiter {
	limiter, _ := w.limiters.LoadOrStore(rateKey{asn, class}, rate.NewLimiter(writeBytesPerSecond, writeBurstBytes))
	return limiter.(*rate.Limiter)
}

func (w *writeRates) checkRate(asn uint32, class writeClass, now time.Time) error {
	if class != classUnlimited && w.getLimiter(asn, class).TokensAt(now) <= 0 {
		return httpapi.Errorf(http.StatusTooManyRequests, "AS%d exceeds its quota of %d bytes or %d writes a second for %s writes",
			asn, writeBytesPerSecond, writeBytesPerSecond/minWriteBytes, class)
	}
	return nil
}

func (w *writeRates) chargeCommand(applied *command, byteCount int, now time.Time) {
	w.getLimiter(applied.ASN, applied.classifyWrite()).ReserveN(now, min(max(byteCount, minWriteBytes), writeBurstBytes))
}
