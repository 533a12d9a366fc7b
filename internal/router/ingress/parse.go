package ingress

import (
	"errors"
	"fmt"

	"pathseal.example/pathseal/internal/base/pool"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/router/policy"
)

// addMessage parses an UPDATE into b.update and adds its prefixes. An error ends the session.
func (b *batch) addMessage(body []byte, encoding bgp.Encoding) error {
	update := &b.update
	if err := bgp.ParseUpdate(body, encoding, update); err != nil {
		return err
	}
	b.messageCount++
	b.addWithdrawals(update.Withdrawn, update.Malformed)
	for family, prefixes := range update.Announced {
		if len(prefixes) == 0 || b.session != nil && !b.session.Local.Families[family] {
			continue
		}
		path := &pool.ExtendSlice(&b.paths).Attributes
		b.copyAttributes(path, bgp.Family(family))
		if err := b.copySignedPath(path); err != nil {
			b.paths = b.paths[:len(b.paths)-1]
			b.addWithdrawals(prefixes, err)
			continue
		}
		path.DerivePathFields(b.receiver.pipeline.options.ASN)
		if encoding.Internal && encoding.BGPsec[family] && len(path.ASPath) == 0 && update.Attributes.BGPsecPath == nil {
			path.Flags |= policy.FlagSignedOrigin
		}
		b.addEntries(prefixes, b.finishPath(), b.startTime)
		b.addRevokedKeys(b.entries[len(b.entries)-len(prefixes):], bgp.Family(family))
		b.signatures = append(b.signatures, b.parsedPath.Signatures...)
	}
	return nil
}

func (b *batch) addWithdrawals(prefixes []bgp.Prefix, reason error) {
	if reason == nil {
		b.addEntries(prefixes, pathWithdrawn, 0)
		return
	}
	b.addEntries(prefixes, pathMalformed, 0)
	b.logMalformed(reason, len(prefixes))
}

func (b *batch) logMalformed(reason error, prefixCount int) {
	b.receiver.malformedLog.Do(func() {
		b.receiver.logger.Warn("malformed UPDATE treated as a withdrawal", "error", reason, "prefix_count", prefixCount)
	})
}

// copyAttributes fills path, except for its hops and the fields that derive from them, from b.update.
func (b *batch) copyAttributes(path *policy.Attributes, family bgp.Family) {
	attributes := &b.update.Attributes
	path.Header = policy.Header{
		Flags: b.importPolicy.GetSenderFlags(), Origin: attributes.Origin,
		OnlyToCustomer: attributes.OnlyToCustomer, OriginatorID: attributes.OriginatorID,
		NextHop: b.importPolicy.SelectNextHop(family, b.update.NextHop[family], attributes.LinkLocalNextHop),
	}
	path.SetOtherNextHop(b.update.NextHop[family], attributes.LinkLocalNextHop)
	if attributes.IsOnlyToCustomerPartial {
		path.Flags |= policy.FlagPartialOnlyToCustomer
	}
	if attributes.HasLocalPref {
		path.LocalPref = attributes.LocalPref
		path.Flags |= policy.FlagLocalPref
	}
	if attributes.HasMED {
		path.MED = attributes.MED
		path.Flags |= policy.FlagMED
	}
	path.Transitive = append(path.Transitive[:0], attributes.Transitive...)
	path.ClusterList = append(path.ClusterList[:0], attributes.ClusterList...)
	path.ASPath = append(path.ASPath[:0], attributes.ASPath...)
	path.Hops, path.PathKeys = path.Hops[:0], path.PathKeys[:0]
}

// checkHops applies the checks of RFC 8205 section 5.2 that need neither a key nor the import policy.
func checkHops(hops []bgpsec.Hop) error {
	for index := range hops {
		if hops[index].Flags&bgpsec.FlagConfederation != 0 {
			return errors.New("a Secure_Path segment has the Confed_Segment flag")
		}
		if hops[index].ASN == 0 {
			return errors.New("a Secure_Path segment has AS 0") // RFC 7607
		}
	}
	return nil
}

// copySignedPath adds the BGPsec_PATH of b.update, or else its path keys, to path. An error means treat-as-withdraw.
func (b *batch) copySignedPath(path *policy.Attributes) (err error) {
	b.parsedPath.Signatures = b.parsedPath.Signatures[:0]
	if b.update.Attributes.BGPsecPath == nil {
		if len(path.ASPath) > 0 {
			path.PathKeys, err = bgpsec.ParsePathKeys(path.PathKeys, b.update.Attributes.PathKeys)
		}
		return err
	}
	if err := bgpsec.ParsePath(b.update.Attributes.BGPsecPath, &b.parsedPath); err != nil {
		return err
	}
	hops := b.parsedPath.Hops
	pathLength := 0
	if err := checkHops(hops); err != nil {
		return err
	}
	for index := range hops {
		pathLength += int(hops[index].PCount)
	}
	switch {
	case len(b.parsedPath.Signatures) > 0:
		path.Hops = append(path.Hops, hops...)
	case 4*pathLength > bgp.MaxMessageLength:
		// pCount would otherwise expand 252 received bytes to 43 KB of stored attributes.
		return fmt.Errorf("the reconstructed AS_PATH of %d ASNs does not fit in a message", pathLength)
	default:
		path.ASPath = bgpsec.AppendASPath(path.ASPath, hops)
	}
	return nil
}
