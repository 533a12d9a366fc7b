//go:build blackbox

package blackbox

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"
)

// The signature formats of a lab. A packed one has the default settings, and a batch one has batch signatures and small sets.
// In a mixed one, half of the signing routers have BGPsec, and the others the packed format with batch signatures.
const formatPacked, formatBatch, formatBGPsec, formatMixed = "packed", "batch", "bgpsec", "mixed"

// batchSetSize gives a table enough sets for trees, which a router makes only for 16 or more attestations.
const batchSetSize = 4

var formatSettingPattern = regexp.MustCompile(`(?m)^(signature_format|max_set_size|batch_signatures) = .*\n`)

// formatChange is a reload that gave a router the other format. Its effects end at the next checkpoint.
type formatChange struct {
	Time   time.Time
	Router string
}

// listInjectedFormats returns whether injected routes are packed: one value, or both in a mixed lab.
func (t *topology) listInjectedFormats() []bool {
	if t.Format == formatMixed {
		return []bool{false, true}
	}
	return []bool{t.Format != formatBGPsec}
}

func (t *topology) assignFormats(format string, random *rand.Rand) {
	t.Format = format
	for index, r := range shuffleCopy(random, t.listSigners()) {
		r.StartsPacked = format == formatPacked || format == formatBatch || format == formatMixed && index%2 == 0
	}
}

func (t *topology) replaceFormat(settings string, isPacked bool) string {
	format := map[bool]string{true: formatPacked, false: formatBGPsec}[isPacked]
	settings = fmt.Sprintf("signature_format = %q\n", format) + formatSettingPattern.ReplaceAllString(settings, "")
	if isPacked && t.Format == formatBatch {
		settings = fmt.Sprintf("max_set_size = %d\n", batchSetSize) + settings
	}
	if isPacked && t.hasBatchSignatures() {
		settings = "batch_signatures = true\n" + settings
	}
	return settings
}

func (t *topology) hasBatchSignatures() bool {
	return t.Format == formatBatch || t.Format == formatMixed
}

const ownTreeCheck = "only a router with batch_signatures signs a tree"

// checkOwnTrees counts the updates whose sender has signed a tree.
func (c *checker) checkOwnTrees() {
	for _, u := range c.Updates {
		if len(u.Hops) > 0 && u.Hops[0].Leaf != nil {
			c.checkThat(ownTreeCheck, c.Topology.hasBatchSignatures(), u.Time, "%s: %v", u.Prefix, u.Hops)
		}
	}
}

// isPacked reports whether a router's setting at instant was the packed format.
func (r *record) isPacked(routerName string, instant time.Time) bool {
	isPacked := r.Topology.findRouter(routerName).StartsPacked
	for _, change := range r.FormatChanges {
		if change.Router == routerName && change.Time.Before(instant) {
			isPacked = !isPacked
		}
	}
	return isPacked
}

// isChangingFormat reports whether routes that a router signed first may have either format at instant.
func (r *record) isChangingFormat(routerName string, instant time.Time) bool {
	return slices.ContainsFunc(r.FormatChanges, func(change formatChange) bool {
		return change.Router == routerName && change.Time.Before(instant) &&
			!slices.ContainsFunc(r.Checkpoints, func(c checkpoint) bool { return c.Time.After(change.Time) && !c.Time.After(instant) })
	})
}

// toggleFormat reloads a router with the other signature format.
func (l *lab) toggleFormat(routerName string) {
	file, recorded := l.nodes[l.findNodeIndex("router:"+routerName)].ConfigFile, l.copyRecord()
	l.writeFile(file, l.Topology.replaceFormat(string(l.readFile(file)), !recorded.isPacked(routerName, time.Now())))
	appendEntry(&l.recorder, &l.FormatChanges, formatChange{time.Now(), routerName})
	l.requireSuccess(l.runCommand(nil, "config reload router %s", routerName))
}
