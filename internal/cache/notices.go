package cache

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const alarmRevocationUnverified = "revocation_unverified"

// noticeFilter applies the ledger's notices to the validated keys. The zero value has none.
type noticeFilter struct {
	retired []ledger.RetiredKey
	// withheld has no signature, so a later read replaces it.
	withheld map[model.KeyID]bool
	// revokedSKIs only grows, so a repository that loses an entry brings no key back.
	revokedSKIs map[model.SKI]bool
	// verified is the latest notices whose signatures were all valid.
	verified *ledger.Notices
}

// addNotices reports whether the result of filterKeys can have changed. anchors are the trust anchor's keys.
func (f *noticeFilter) addNotices(notices *ledger.Notices, anchors []*x509.Certificate, alarms *daemon.Alarms) (isChanged bool) {
	if notices == f.verified {
		return false
	}
	if f.revokedSKIs == nil {
		f.revokedSKIs = map[model.SKI]bool{}
	}
	f.retired = notices.Retired
	f.withheld = map[model.KeyID]bool{}
	for _, id := range notices.Withheld {
		f.withheld[id] = true
	}
	var failures []error
	for _, revocation := range notices.Revoked {
		if f.revokedSKIs[revocation.SKI] {
			continue
		}
		if err := revocation.Verify(anchors...); err != nil {
			failures = append(failures, err)
			continue
		}
		f.revokedSKIs[revocation.SKI] = true
	}
	if len(failures) == 0 {
		f.verified = notices
	}
	alarms.Set(len(failures) > 0, alarmRevocationUnverified, daemon.SeverityCritical,
		fmt.Sprintf("%d revocations by the federation are ignored: %.500v", len(failures), errors.Join(failures...)))
	return true
}

// filterKeys removes, in place, the keys that are revoked only in the ledger. A key that remains is not retired.
func (f *noticeFilter) filterKeys(validated []rtr.Key) (keys []rtr.Key, retiredKeys []rtr.RetiredKey) {
	keys = slices.DeleteFunc(validated, func(key rtr.Key) bool { return f.revokedSKIs[key.SKI] || f.withheld[key.KeyID] })
	for _, retired := range f.retired {
		_, isServed := slices.BinarySearchFunc(keys, retired.KeyID, rtr.Key.Compare)
		if !isServed && !f.revokedSKIs[retired.SKI] {
			retiredKeys = append(retiredKeys, rtr.RetiredKey{KeyID: retired.KeyID, RevokedAt: retired.WithdrawnAt})
		}
	}
	return keys, retiredKeys
}
