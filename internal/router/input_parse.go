package router

import (
	"errors"
	"fmt"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/router/rib"
)

// errLoop marks a path that holds the router's own ASN: an ordinary withdrawal, not a malformed UPDATE.
var errLoop = errors.New("AS path loop")

// addMessage parses an UPDATE into b.update and adds its prefixes. An error ends the session.
func (b *inputBatch) addMessage(body []byte, encoding bgp.Encoding) error {
	update := &b.update
	if err := bgp.ParseUpdate(body, encoding, update); err != nil {
		return err
	}
	b.messageCount++
	b.addWithdrawals(update.Withdrawn, update.Malformed)
	for family, prefixes := range update.Announced {
		if len(prefixes) == 0 {
			continue
		}
		path := extendSlice(&b.paths)
		if err := b.importPath(path, bgp.Family(family)); err != nil {
			b.paths = b.paths[:len(b.paths)-1]
			b.addWithdrawals(prefixes, err)
			continue
		}
		if encoding.Internal && encoding.BGPsec[family] && len(path.ASPath) == 0 && update.Attributes.BGPsecPath == nil {
			path.Flags |= rib.FlagSignedOrigin
		}
		b.addEntries(prefixes, b.finishPath(), b.parsedPath.Signatures, b.startTime)
	}
	return nil
}

func (b *inputBatch) addWithdrawals(prefixes []bgp.Prefix, reason error) {
	if reason == nil || errors.Is(reason, errLoop) {
		b.addEntries(prefixes, pathWithdrawn, nil, 0)
		return
	}
	b.addEntries(prefixes, pathMalformed, nil, 0)
	b.peer.malformedLog.Do(func() {
		b.peer.logger.Warn("malformed UPDATE treated as a withdrawal", "error", reason, "prefix_count", len(prefixes))
	})
}

// importPath fills path from b.update. An error means treat-as-withdraw.
func (b *inputBatch) importPath(path *inputPath, family bgp.Family) error {
	attributes, peer, ownASN := &b.update.Attributes, b.peer, b.peer.router.config.ASN
	path.Header = rib.Header{
		LocalPref: peer.localPref, Origin: attributes.Origin, NextHop: b.update.NextHop[family].As16(),
		NeighborASN: ownASN, Flags: getCommunityFlags(attributes.Transitive),
	}
	if peer.internal && attributes.HasLocalPref {
		path.LocalPref = attributes.LocalPref
	}
	if attributes.HasMED {
		path.MED, path.Flags = attributes.MED, path.Flags|rib.FlagMED
	}
	path.Transitive = append(path.Transitive[:0], attributes.Transitive...)
	path.ASPath, path.Hops = append(path.ASPath[:0], attributes.ASPath...), path.Hops[:0]
	b.parsedPath.Signatures = b.parsedPath.Signatures[:0]
	if attributes.BGPsecPath != nil {
		if err := b.importSignedPath(path); err != nil {
			return err
		}
	} else if len(path.ASPath) > 0 {
		if bgp.ASPathContains(path.ASPath, ownASN) {
			return errLoop
		}
		// It is 0 where the path starts with an AS_SET, which matches no peer.
		path.NeighborASN, _ = bgp.GetFirstASN(path.ASPath)
		path.PathLength = uint16(bgp.ASPathLength(path.ASPath))
	}
	if !peer.internal && peer != peer.router.importer && path.NeighborASN != peer.config.ASN {
		return fmt.Errorf("the path does not start with the peer's ASN %d", peer.config.ASN)
	}
	return nil
}

// importSignedPath applies the checks of RFC 8205 section 5.2 that need no key.
func (b *inputBatch) importSignedPath(path *inputPath) error {
	if err := bgpsec.ParsePath(b.update.Attributes.BGPsecPath, &b.parsedPath); err != nil {
		return err
	}
	hops := b.parsedPath.Hops
	if hops[0].PCount == 0 && !b.peer.internal {
		return errors.New("the peer's Secure_Path segment has pCount 0")
	}
	for index := range hops {
		if hops[index].Flags&bgpsec.FlagConfederation != 0 {
			return errors.New("a Secure_Path segment has the Confed_Segment flag")
		}
		if hops[index].ASN == 0 {
			return errors.New("a Secure_Path segment has AS 0") // RFC 7607
		}
		if hops[index].ASN == b.peer.router.config.ASN {
			return errLoop
		}
		path.PathLength += uint16(hops[index].PCount)
	}
	path.NeighborASN = hops[0].ASN
	if len(b.parsedPath.Signatures) > 0 {
		path.Hops = append(path.Hops, hops...)
	} else if 4*int(path.PathLength) > bgp.MaxMessageLength {
		// pCount would otherwise expand 252 received bytes to 43 KB of stored attributes.
		return fmt.Errorf("the reconstructed AS_PATH of %d ASNs does not fit in a message", path.PathLength)
	} else {
		path.ASPath = bgpsec.AppendASPath(path.ASPath, hops)
	}
	return nil
}

func getCommunityFlags(transitive []byte) (flags rib.Flags) {
	if len(transitive) == 0 {
		return 0
	}
	if bgp.HasCommunity(transitive, bgp.CommunityNoExport) || bgp.HasCommunity(transitive, bgp.CommunityNoExportSubconfed) {
		flags |= rib.FlagNoExport
	}
	if bgp.HasCommunity(transitive, bgp.CommunityNoAdvertise) {
		flags |= rib.FlagNoAdvertise
	}
	return flags
}
