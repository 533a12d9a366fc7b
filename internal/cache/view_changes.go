package cache

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/revocation"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/roa"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

// This file derives the data that a publisher serves from the previous data and what has changed since.

// publishData publishes data with the current records, and with the keys of p.result. Those of data may differ from them
// only for the ASNs in outdatedASNs. It requires p.mutex.
func (p *publisher) publishData(data rtr.Data, outdatedASNs []uint32) {
	asns := slices.Clone(outdatedASNs)
	if log := p.getRevocations(); log != data.Revocations {
		var previous revocation.Set
		if data.Revocations != nil {
			previous = data.Revocations.Set
		}
		added := log.ListAdditions(previous)
		for _, record := range added {
			asns = append(asns, record.ASN)
		}
		data.Revocations, data.RetiredKeys = log, updateRetiredKeys(data.RetiredKeys, log.Set, added)
	}
	slices.Sort(asns)
	p.server.PublishChanges(data, slices.Compact(asns), func(asn uint32) (keys []rtr.Key) {
		for _, key := range rpki.SelectKeysByASN(p.result.RouterKeys, asn) {
			if id := (model.KeyID{ASN: asn, SKI: key.SKI}); data.Revocations == nil || data.Revocations.FindRecord(id) == nil {
				keys = append(keys, rtr.Key{KeyID: id, PublicKey: [65]byte(key.SPKI[rpki.RouterSPKILength-65:]), ExpiresAt: key.ExpiresAt})
			}
		}
		return p.stopExpiries.shortenKeys(keys)
	})
}

func listKeyASNs(keys []rpki.RouterKey) (asns []uint32) {
	for index := range keys {
		asns = append(asns, keys[index].ASN)
	}
	return asns
}

// updateRetiredKeys returns rtr.Data.RetiredKeys for records. previous is that for records without added.
func updateRetiredKeys(previous []rtr.RetiredKey, records revocation.Set, added []*revocation.Record) []rtr.RetiredKey {
	revokedAfter := time.Now().Add(-ledger.RetiredKeyRetention)
	isOutdated := func(key rtr.RetiredKey) bool { return !key.RevokedAt.After(revokedAfter) }
	if len(added) == len(records) || slices.ContainsFunc(previous, isOutdated) {
		return rtr.ListRetiredKeys(records, revokedAfter)
	}
	var asns []uint32
	for _, record := range added {
		asns = append(asns, record.ASN)
	}
	keys, _ := sortedset.ReplaceGroups(previous, slices.Compact(asns), func(key *rtr.RetiredKey) uint32 { return key.ASN },
		func(asn uint32) []rtr.RetiredKey {
			getASN := func(record **revocation.Record) uint32 { return (*record).ASN }
			return rtr.ListRetiredKeys(sortedset.FindGroup(records, asn, getASN), revokedAfter)
		}, func(x, y rtr.RetiredKey) bool { return x == y })
	return keys
}

func convertROA(payload rpki.ROAPayload) roa.Payload {
	return roa.Payload{Prefix: payload.GetPrefix(), MaxLength: payload.MaxLength, ASN: payload.ASN}
}

// updateROAs returns the table of result. previous is that of the result before it, or nil.
func updateROAs(previous *roa.Table, result *rpki.Result) *roa.Table {
	if previous != nil {
		var delta roa.Delta
		for _, change := range result.ROAChanges {
			delta.Add(roa.Change{Item: convertROA(change.Item), Withdraw: change.Withdraw})
		}
		if table, err := previous.Apply(delta); err == nil {
			return table
		}
	}
	return roa.NewTable(func(yield func(roa.Payload) bool) {
		for _, payload := range result.ROAs {
			if !yield(convertROA(payload)) {
				return
			}
		}
	})
}
