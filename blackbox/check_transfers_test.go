//go:build blackbox

package blackbox

import (
	"testing"
	"time"
)

// TestOldDataPassesOnlyAsAWithdrawalOfARevokedKey has a cache that stays at serial 1, and an emergency for one of its three keys.
func TestOldDataPassesOnlyAsAWithdrawalOfARevokedKey(t *testing.T) {
	const cycle = time.Minute
	const shortenedInterval = freshExpireInterval - 3*cycle
	start := time.Unix(1_000_000, 0)
	createResponse := func(age, expireInterval time.Duration, keys ...string) transfer {
		response := transfer{span: span{start.Add(age), start.Add(age)}, Reset: true, ExpireInterval: expireInterval}
		for _, key := range keys {
			response.Changes = append(response.Changes, keyChange{Announce: true, Key: key})
		}
		return response
	}
	withdrawal := createResponse(3*cycle, shortenedInterval, "first", "second")
	for name, test := range map[string]struct {
		responses      []transfer
		violationCount int
	}{
		"withdrawal":           {[]transfer{withdrawal}, 0},
		"repeated withdrawal":  {[]transfer{withdrawal, withdrawal}, 1},
		"no withdrawal":        {[]transfer{createResponse(3*cycle, shortenedInterval, "first", "second", "revoked")}, 1},
		"unrevoked key":        {[]transfer{createResponse(3*cycle, shortenedInterval, "first", "revoked")}, 1},
		"long expire interval": {[]transfer{createResponse(3*cycle, shortenedInterval+time.Second, "first", "second")}, 1},
	} {
		first := createResponse(0, freshExpireInterval, "first", "second", "revoked")
		c := newChecker(record{Cycle: cycle, Transfers: append([]transfer{first}, test.responses...)})
		c.keySets[1] = map[string]*routerKey{}
		for _, change := range first.Changes {
			c.keySets[1][change.Key] = &routerKey{text: change.Key, revokedSerial: neverRevoked}
		}
		c.firstReadAt[2] = start
		c.emergencyRequestedAt[c.keySets[1]["revoked"]] = start
		c.checkTransfers()
		if violationCount := c.tallies[checkDataAge].violationCount; violationCount != test.violationCount {
			t.Errorf("%s: %d violations, expected %d", name, violationCount, test.violationCount)
		}
	}
}
