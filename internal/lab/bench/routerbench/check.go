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
)

// fullCheckInterval selects the routes on which the feeder's signatures are verified as well.
const fullCheckInterval = 100

// checkOutput checks that chunks announce each route exactly once, extended by the router's hop.
// It verifies every signature that the router made with crypto/ecdsa.
func (w *workload) checkOutput(ctx context.Context, chunks [][]byte) error {
	announcementCounts := make([]atomic.Int32, len(w.routes))
	err := runParallel(ctx, len(chunks), func(chunkIndex int) error {
		var update bgp.Update
		routeCount := 0
		for stream := chunks[chunkIndex]; len(stream) > 0; {
			message, length, err := bgp.SplitMessage(stream)
			if err := errors.Join(err, bgp.ParseUpdate(message.Body, encoding, &update)); err != nil {
				return err
			}
			stream = stream[length:]
			for _, prefix := range update.Announced[bgp.IPv4] {
				if err := w.checkRoute(prefix, &update.Attributes); err != nil {
					return fmt.Errorf("the sink received a wrong route to %s: %w", prefix, err)
				}
				announcementCounts[getRouteIndex(prefix)].Add(1)
				routeCount++
			}
		}
		w.step.Add(routeCount)
		return nil
	})
	for index := range announcementCounts {
		if count := announcementCounts[index].Load(); count != 1 && err == nil {
			return fmt.Errorf("the sink received %s %d times, expected once", getPrefix(index), count)
		}
	}
	return err
}

func (w *workload) checkRoute(prefix bgp.Prefix, attributes *bgp.Attributes) error {
	index := getRouteIndex(prefix)
	if index < 0 || index >= len(w.routes) || prefix != getPrefix(index) {
		return errors.New("the feeder did not send this prefix")
	}
	sent := w.routes[index]
	expectedHops := append([]bgpsec.Hop{w.getHop(routerASN)}, sent.Hops...)
	if !w.isSigned {
		if !bytes.Equal(attributes.ASPath, bgpsec.AppendASPath(nil, expectedHops)) {
			return fmt.Errorf("AS_PATH %v does not extend the feeder's", bgp.AppendASNs(nil, attributes.ASPath))
		}
		return nil
	}
	var path bgpsec.Path
	if err := bgpsec.ParsePath(attributes.BGPsecPath, &path); err != nil {
		return err
	}
	if !slices.Equal(path.Hops, expectedHops) || !slices.Equal(path.Signatures[1:], sent.Signatures) {
		return errors.New("BGPsec_PATH does not extend the feeder's")
	}
	input, offsets := bgpsec.AppendDigestInput(nil, nil, path, sinkASN, prefix)
	if index%fullCheckInterval != 0 {
		offsets = offsets[:1]
	}
	for hop, offset := range offsets {
		asn, digest := path.Hops[hop].ASN, sha256.Sum256(input[offset:])
		if !ecdsa.VerifyASN1(&w.keys[asn-routerASN].standard.PublicKey, digest[:], path.Signatures[hop].AppendDER(nil)) {
			return fmt.Errorf("the signature of AS%d is invalid", asn)
		}
	}
	return nil
}
