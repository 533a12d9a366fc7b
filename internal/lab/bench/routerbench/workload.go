package routerbench

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/bgp/bgpsec"
	"pathseal.example/pathseal/internal/bgp/packed"
	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/operator/progress"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const (
	// The keyCount networks from routerASN upwards have one key each.
	keyCount  = 421
	routerASN = 64512
	feederASN = routerASN + 1
	sinkASN   = routerASN - 1

	firstSubnet       = 11 << 16 // the number of the first /24
	prefixesPerUpdate = 5        // in the unsigned workload
	routesPerChunk    = 1000 * prefixesPerUpdate
	nextHop           = "192.0.2.2"
)

var encoding = bgp.Encoding{FourByteASN: true, BGPsec: [bgp.FamilyCount]bool{bgp.IPv4: true}}

type signingKey struct {
	rtr.Key
	standard *ecdsa.PrivateKey
	batch    *p256.PrivateKey
}

// workloadKind selects the paths of a workload and their format.
type workloadKind int

const (
	// kindUnsigned routes share a random path of 4 to 6 networks with the others in their UPDATE.
	kindUnsigned workloadKind = iota
	// kindRandomBGPsec routes each have their own random path of 4 or 5 networks.
	kindRandomBGPsec
	// kindAgedBGPsec and kindAgedPacked are the same agedTable in the two formats.
	kindAgedBGPsec
	kindAgedPacked
)

// selectKind returns the workload for a format, which is bgpsecKind unless that is packed.
func selectKind(format lab.FormatOptions, bgpsecKind workloadKind) workloadKind {
	if format.SignatureFormat == model.FormatPacked {
		return kindAgedPacked
	}
	return bgpsecKind
}

// workload is a table of /24s.
type workload struct {
	options IngestOptions
	kind    workloadKind
	aged    *agedTable
	step    *progress.Step
	keys    [keyCount]signingKey
	routes  []bgpsec.Path // in the order of their prefixes
	chunks  [][]byte      // the UPDATEs, with the prefixes shuffled
}

func (w *workload) isSigned() bool { return w.kind != kindUnsigned }

// getCapabilities returns those of a peer that sends or receives the workload.
func (w *workload) getCapabilities() bgp.Capabilities {
	capabilities := buildCapabilities(w.isSigned())
	if w.kind == kindAgedPacked {
		capabilities.Features, capabilities.ExtendedMessage = bgp.FeaturePacked, true
	}
	if w.kind == kindAgedPacked && w.options.BatchSignatures {
		capabilities.Features |= bgp.FeatureBatchSignatures
	}
	return capabilities
}

func getPrefix(routeIndex int) bgp.Prefix {
	return bgp.Prefix{High: uint64(firstSubnet+routeIndex) << 40, Bits: 24, Family: bgp.IPv4}
}

func getRouteIndex(prefix bgp.Prefix) int { return int(prefix.High>>40) - firstSubnet }

func generateKey(asn uint32) (signingKey, error) {
	standard, err := ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader)
	if err != nil {
		return signingKey{}, err
	}
	point, pointErr := standard.PublicKey.Bytes()
	ski, skiErr := rpki.ComputeSKI(&standard.PublicKey)
	batch, err := p256.NewPrivateKey(standard)
	if err := errors.Join(pointErr, skiErr, err); err != nil {
		return signingKey{}, err
	}
	return signingKey{rtr.Key{KeyID: model.KeyID{ASN: asn, SKI: ski}, PublicKey: [65]byte(point)}, standard, batch}, nil
}

func generateWorkload(ctx context.Context, options IngestOptions, kind workloadKind, step *progress.Step) (w *workload, err error) {
	w = &workload{options: options, kind: kind, step: step, routes: make([]bgpsec.Path, options.RouteCount)}
	for index := range w.keys {
		w.keys[index], err = generateKey(uint32(routerASN + index))
		if err != nil {
			return nil, err
		}
	}
	if kind == kindAgedBGPsec || kind == kindAgedPacked {
		maxSetSize := cmp.Or(int(options.MaxSetSize), packed.MaxSetSize)
		w.drawAgedTable(maxSetSize)
		if kind == kindAgedPacked {
			return w, w.encodePacked(ctx, maxSetSize)
		}
	}
	chunkNumbers := slices.Collect(slices.Chunk(rand.New(rand.NewPCG(options.Seed, 0)).Perm(options.RouteCount), routesPerChunk))
	w.chunks = make([][]byte, len(chunkNumbers))
	return w, runParallel(ctx, len(chunkNumbers), func(index int) error {
		random := rand.New(rand.NewPCG(options.Seed, uint64(1+index)))
		if w.isSigned() {
			w.chunks[index] = w.generateSignedChunk(random, chunkNumbers[index])
		} else {
			w.chunks[index] = w.generateUnsignedChunk(random, chunkNumbers[index])
		}
		step.Add(len(chunkNumbers[index]))
		return nil
	})
}

// runParallel calls run for each index below count, on all cores.
func runParallel(ctx context.Context, count int, run func(index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return run(index)
		})
	}
	return group.Wait()
}

// drawHops returns a loop-free path that starts with the feeder.
func (w *workload) drawHops(random *rand.Rand, hopCount int) []bgpsec.Hop {
	hops := make([]bgpsec.Hop, 0, hopCount)
	for asn := uint32(feederASN); len(hops) < hopCount; asn = feederASN + random.Uint32N(keyCount-1) {
		if hop := w.getHop(asn); !slices.Contains(hops, hop) {
			hops = append(hops, hop)
		}
	}
	return hops
}

func (w *workload) getOrigin(routeIndex int) bgpsec.Hop {
	hops := w.routes[routeIndex].Hops
	return hops[len(hops)-1]
}

func (w *workload) getHop(asn uint32) bgpsec.Hop {
	return bgpsec.Hop{ASN: asn, PCount: 1, SKI: w.keys[asn-routerASN].SKI}
}

// appendUpdate cannot fail: the workload's attributes are far below the message size limit.
func appendUpdate(chunk []byte, attributes *bgp.Attributes, prefixes ...bgp.Prefix) []byte {
	chunk, _ = bgp.AppendAnnouncements(chunk, encoding, attributes, netip.MustParseAddr(nextHop), prefixes)
	return chunk
}

func (w *workload) generateUnsignedChunk(random *rand.Rand, routeIndexes []int) (chunk []byte) {
	for group := range slices.Chunk(routeIndexes, prefixesPerUpdate) {
		hops := w.drawHops(random, 4+random.IntN(3))
		var prefixes []bgp.Prefix
		for _, index := range group {
			w.routes[index].Hops = hops
			prefixes = append(prefixes, getPrefix(index))
		}
		chunk = appendUpdate(chunk, &bgp.Attributes{ASPath: bgpsec.AppendASPath(nil, hops)}, prefixes...)
	}
	return chunk
}

func (w *workload) generateSignedChunk(random *rand.Rand, routeIndexes []int) (chunk []byte) {
	const maxHopCount = 5
	for _, index := range routeIndexes {
		route := &w.routes[index]
		if w.kind == kindRandomBGPsec {
			route.Hops = w.drawHops(random, maxHopCount-random.IntN(2))
		}
		route.Signatures = make([]p256.Signature, len(route.Hops))
	}
	for distance := range maxHopCount {
		w.signHops(routeIndexes, distance)
	}
	var attributes bgp.Attributes
	for _, index := range routeIndexes {
		attributes.BGPsecPath = bgpsec.AppendPath(attributes.BGPsecPath[:0], w.routes[index])
		chunk = appendUpdate(chunk, &attributes, getPrefix(index))
	}
	return chunk
}

// signHops signs, in one batch for each key, the hops at the given distance from their origins.
func (w *workload) signHops(routeIndexes []int, distance int) {
	var digests [keyCount][][32]byte
	var destinations [keyCount][]*p256.Signature
	var input []byte
	var offsets []int
	for _, index := range routeIndexes {
		path := w.routes[index]
		if hop := len(path.Hops) - 1 - distance; hop >= 0 {
			input, offsets = bgpsec.AppendDigestInput(input[:0], offsets[:0], path, routerASN, getPrefix(index))
			key := path.Hops[hop].ASN - routerASN
			digests[key] = append(digests[key], sha256.Sum256(input[offsets[hop]:]))
			destinations[key] = append(destinations[key], &path.Signatures[hop])
		}
	}
	for key := range w.keys {
		signatures := make([]p256.Signature, len(digests[key]))
		w.keys[key].batch.SignBatch(digests[key], signatures)
		for index, destination := range destinations[key] {
			*destination = signatures[index]
		}
	}
}
