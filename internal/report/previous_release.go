package report

import (
	"cmp"
	"slices"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// This file lets the package work with leaders, caches and CAs of release 0.3, which know no islands.

// federationProbes is the list of probes between a leader and a cache of which one is of release 0.3. Every router receives it.
type federationProbes struct {
	PackedProbes      []byte `json:"packed_probes,omitempty"`
	PackedCountProbes []byte `json:"packed_count_probes,omitempty"`
	// FallbackKeys lists, sorted, the keys of the drain probes without api.Probe.KeepsSignatures.
	FallbackKeys []model.KeyID `json:"fallback_keys,omitempty"`
}

func packFederationProbes(probes []addressedProbe) (packed federationProbes) {
	count := 0
	for index, probe := range probes {
		if index > 0 && probes[index-1].number == probe.number || count == MaxProbeCount {
			continue
		}
		count++
		plain := api.Probe{Key: probe.Key, ProbeRound: probe.ProbeRound, PreviousProbeRound: probe.PreviousProbeRound, Emergency: probe.Emergency}
		if probe.CountOnly {
			packed.PackedCountProbes = appendProbe(packed.PackedCountProbes, plain)
			continue
		}
		packed.PackedProbes = appendProbe(packed.PackedProbes, plain)
		if !probe.KeepsSignatures {
			packed.FallbackKeys = append(packed.FallbackKeys, probe.Key)
		}
	}
	packed.FallbackKeys = sortedset.New(packed.FallbackKeys, model.KeyID.Compare)
	return packed
}

func (p federationProbes) unpackFederationProbes() (probes []addressedProbe, err error) {
	drainProbes, err := unpackRecords("packed_probes", p.PackedProbes, packedProbeSize, unpackProbe)
	for _, probe := range drainProbes {
		_, allowsFallback := slices.BinarySearchFunc(p.FallbackKeys, probe.Key, model.KeyID.Compare)
		probe.KeepsSignatures = !allowsFallback
		probes = append(probes, addressedProbe{Probe: probe})
	}
	countProbes, countErr := unpackRecords("packed_count_probes", p.PackedCountProbes, packedProbeSize, unpackProbe)
	for _, probe := range countProbes {
		probe.CountOnly = true
		probes = append(probes, addressedProbe{Probe: probe})
	}
	return probes, cmp.Or(err, countErr)
}

// convertPreviousReleaseGates gives an earlier CA's gate before a scheduled switch its island. Its other gates cover the federation.
// So do those of a later CA while a replica is of release 0.3.
func convertPreviousReleaseGates(gates []api.GateQuery, areIslandsDisabled bool) {
	for index := range gates {
		if gate := &gates[index]; gate.Signer != "" {
			gate.Router, gate.Silent = gate.Signer, api.SilentAwaited
		} else if areIslandsDisabled {
			gate.Router = ""
		}
	}
}

// completeForPreviousRelease makes the CA wait for the blocking routers of a stage gate, and for no other router.
func completeForPreviousRelease(evidence *api.GateEvidence, query api.GateQuery) {
	if query.Router == "" || query.Signer != "" {
		evidence.DetailedCount, evidence.ProtectedCount = evidence.EnrolledCount, evidence.EnrolledCount
	}
	if query.Signer != "" {
		evidence.Awaited, evidence.AwaitedCount = evidence.BlockingRouters, evidence.BlockingRouterCount
	}
}
