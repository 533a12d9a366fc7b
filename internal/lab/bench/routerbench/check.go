package routerbench

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
)

// fullCheckInterval selects the routes on which the feeder's signatures are verified as well.
const fullCheckInterval = 100

var errOtherPath = errors.New("the signed path does not extend the feeder's")

// outputChecker checks what the router sent to the network targetASN.
type outputChecker struct {
	*workload
	targetASN          uint32
	announcementCounts []atomic.Int32
}

// checkOutput checks that chunks announce or re-sign each route exactly once, extended by the router's hop.
// It verifies every signature that the router made with crypto/ecdsa.
func (w *workload) checkOutput(ctx context.Context, targetASN uint32, chunks [][]byte) error {
	c := &outputChecker{w, targetASN, make([]atomic.Int32, len(w.routes))}
	err := runParallel(ctx, len(chunks), func(chunkIndex int) error {
		for stream := chunks[chunkIndex]; len(stream) > 0; {
			message, length, err := bgp.SplitMessage(stream)
			if err == nil {
				err = c.checkMessage(message)
			}
			if err != nil {
				return fmt.Errorf("AS%d received a wrong route: %w", targetASN, err)
			}
			stream = stream[length:]
		}
		return nil
	})
	for index := range c.announcementCounts {
		if count := c.announcementCounts[index].Load(); count != 1 && err == nil {
			return fmt.Errorf("AS%d received %s %d times, expected once", targetASN, getPrefix(index), count)
		}
	}
	return err
}

func (c *outputChecker) checkMessage(message bgp.Message) (err error) {
	if message.Type == bgp.TypeUpdate {
		return c.checkUpdate(message.Body)
	}
	// An extension message is a ROUTE-REFRESH with the subtype in its third octet.
	subtype := bgp.ExtensionSubtype(message.Body[2])
	body := message.Body[4:]
	if (subtype == packed.SubtypeRoutes) != (c.kind == kindAgedPacked) {
		return fmt.Errorf("message subtype %#x is of the other signature format", subtype)
	}
	if subtype == packed.SubtypeRoutes {
		return c.checkPacked(body)
	}
	parseErr := bgpsec.ParseResigns(body, func(resign *bgpsec.Resign) {
		if err == nil {
			err = c.checkRoute(resign.Prefix, func(index int) error { return c.checkResign(index, resign) })
		}
	})
	return errors.Join(parseErr, err)
}

// checkRoute counts the route to prefix and passes its index to check.
func (c *outputChecker) checkRoute(prefix bgp.Prefix, check func(index int) error) error {
	index := getRouteIndex(prefix)
	if index < 0 || index >= len(c.routes) || prefix != getPrefix(index) {
		return fmt.Errorf("the feeder did not send %s", prefix)
	}
	if err := check(index); err != nil {
		return fmt.Errorf("%s: %w", prefix, err)
	}
	c.announcementCounts[index].Add(1)
	c.step.Add(1)
	return nil
}

func (c *outputChecker) getExpectedHops(index int) []bgpsec.Hop {
	return append([]bgpsec.Hop{c.getHop(routerASN)}, c.routes[index].Hops...)
}

func (c *outputChecker) checkUpdate(body []byte) error {
	var update bgp.Update
	if err := bgp.ParseUpdate(body, encoding, &update); err != nil {
		return err
	}
	checkPath := func(index int) error {
		var path bgpsec.Path
		switch attributes := &update.Attributes; {
		case c.kind == kindAgedPacked:
			return errors.New("the route is not packed")
		case c.kind != kindUnsigned:
			if err := bgpsec.ParsePath(attributes.BGPsecPath, &path); err != nil {
				return err
			}
			return c.checkBGPsecPath(index, path)
		case !bytes.Equal(attributes.ASPath, bgpsec.AppendASPath(nil, c.getExpectedHops(index))):
			return fmt.Errorf("AS_PATH %v does not extend the feeder's", bgp.AppendASNs(nil, attributes.ASPath))
		}
		return nil
	}
	for _, prefix := range update.Announced[bgp.IPv4] {
		if err := c.checkRoute(prefix, checkPath); err != nil {
			return err
		}
	}
	return nil
}

func (c *outputChecker) checkResign(index int, resign *bgpsec.Resign) error {
	sent := c.routes[index]
	hops := c.getExpectedHops(index)
	if resign.HopCount != len(hops) || resign.ChangedCount != 1 || resign.BaseTag != bgpsec.GetBaseTag(sent.Signatures) {
		return errOtherPath
	}
	hops[0].SKI = resign.GetSKI(0)
	signatures := append([]p256.Signature{*resign.GetSignature(0)}, sent.Signatures...)
	return c.checkBGPsecPath(index, bgpsec.Path{Hops: hops, Signatures: signatures})
}

func (c *outputChecker) checkBGPsecPath(index int, path bgpsec.Path) (err error) {
	if !slices.Equal(path.Hops, c.getExpectedHops(index)) || !slices.Equal(path.Signatures[1:], c.routes[index].Signatures) {
		return errOtherPath
	}
	input, offsets := bgpsec.AppendDigestInput(nil, nil, path, c.targetASN, getPrefix(index))
	if index%fullCheckInterval != 0 {
		offsets = offsets[:1]
	}
	for hop, offset := range offsets {
		err = errors.Join(err, c.verifySignature(path.Hops[hop].ASN, sha256.Sum256(input[offset:]), &path.Signatures[hop]))
	}
	return err
}

func (c *outputChecker) verifySignature(asn uint32, digest [sha256.Size]byte, signature *p256.Signature) error {
	if !ecdsa.VerifyASN1(&c.keys[asn-routerASN].standard.PublicKey, digest[:], signature.AppendDER(nil)) {
		return fmt.Errorf("the signature of AS%d is invalid", asn)
	}
	return nil
}

func (c *outputChecker) checkPacked(body []byte) error {
	var message packed.Message
	if err := message.Parse(body); err != nil {
		return err
	}
	for number := range message.Items {
		item := &message.Items[number]
		set := c.aged.setsByHash[message.Sets[item.Set].Hash]
		if set == nil {
			return errors.New("the feeder did not send this set")
		}
		if err := c.checkPackedItem(item, set, message.Paths[item.Path].Hops, message.GetAttestations(item)); err != nil {
			return err
		}
	}
	return nil
}

func (c *outputChecker) checkPackedItem(item *packed.Item, set *prefixSet, hops []bgpsec.Hop, attestations []packed.Attestation) error {
	attested := packed.FindAttested(attestations, len(set.routeIndexes))
	for position := range attestations[0].Members.Positions(len(set.routeIndexes)) {
		if index := set.routeIndexes[position]; !slices.Equal(hops, c.getExpectedHops(index)) {
			return fmt.Errorf("%s: %w", getPrefix(index), errOtherPath)
		}
	}
	verifiedCount := 1
	for position := range item.Members.Positions(packed.MaxSetSize) {
		if !attested.Contains(position) {
			return fmt.Errorf("member %d of the set of %s is not attested by every hop", position, getPrefix(set.routeIndexes[0]))
		}
		err := c.checkRoute(getPrefix(set.routeIndexes[position]), func(index int) error {
			if index%fullCheckInterval == 0 {
				verifiedCount = len(attestations)
			}
			if !slices.Equal(attestations[1:], c.aged.attestations[index][:len(attestations)-1]) {
				return errOtherPath
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	targetASN := c.targetASN
	for hop, attestation := range attestations[:verifiedCount] {
		digest, isProven := attestation.ComputeSignedDigest(&set.Hash, hops[hop:], targetASN)
		if !isProven {
			return fmt.Errorf("the set of %s: the tree of AS%d lacks its attestation", getPrefix(set.routeIndexes[0]), hops[hop].ASN)
		}
		if err := c.verifySignature(hops[hop].ASN, digest, attestation.GetSignature()); err != nil {
			return fmt.Errorf("the set of %s: %w", getPrefix(set.routeIndexes[0]), err)
		}
		targetASN = hops[hop].ASN
	}
	return nil
}
