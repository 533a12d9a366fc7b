package mutants

import "pathseal.example/pathseal/internal/lab/audit/checker"

const packedForgeries = "../scenarios/packed-forgeries.json"

var packedMutants = []mutant{
	{
		name:   "only the bitmap of the most recent hop is checked",
		edits:  []edit{{"bgp/packed/attestation.go", "attested.Intersect(&attestations[index].Members)", ""}},
		format: formatPacked, scenario: packedForgeries, promise: checker.P1, cause: "is not among the members that AS64500 attests",
	},
	{
		name:   "a bit beyond the set is accepted",
		edits:  []edit{{"bgp/packed/attestation.go", "GetLimit() > setSize", "GetLimit() > MaxSetSize"}},
		format: formatPacked, scenario: packedForgeries, promise: checker.P1, cause: "on a set of size",
	},
	{
		name:   "an unsorted set is accepted",
		edits:  []edit{{"bgp/packed/set.go", "prefix) >= 0", "prefix) == 0"}},
		format: formatPacked, scenario: packedForgeries, promise: checker.P1, cause: "is not canonical",
	},
	{
		name:   "the changed hops of a re-sign are not verified",
		edits:  []edit{{"router/ingress/verify.go", " && v.haveAllPassed(item.firstCheck, len(b.getAttestations(item)))", ""}},
		format: formatPacked, scenario: packedForgeries, promise: checker.P1, cause: "signature of AS64502 that does not verify",
	},
	{
		name: "the SKIs are left out of the digest",
		edits: []edit{{"bgp/packed/attestation.go", "octets := members.Encode()", `octets := members.Encode()
			hops = append([]bgpsec.Hop(nil), hops...)
			for index := range hops { clear(hops[index].SKI[:]) }`}},
		format: formatPacked, scenario: "testdata/both-rollovers.json", promise: checker.P1, cause: "does not verify",
	},
	{
		name:   "the target is left out of the digest",
		edits:  []edit{{"bgp/packed/attestation.go", "members, hops), targetASN)", "members, hops), 0)"}},
		format: formatPacked, scenario: "testdata/both-rollovers.json", promise: checker.P1, cause: "does not verify",
	},
	{
		name:   "a leaf is not compared with its tree",
		edits:  []edit{{"router/ingress/leaf_checks.go", "!leaf.attestation.MatchesLeaf(&digests[index])", "index < len(digests)-len(v.leaves)"}},
		format: formatPacked, scenario: packedForgeries, promise: checker.P1, cause: "does not verify",
	},
	{
		name: "the other members of a set are dequeued but not sent in an emergency",
		edits: []edit{
			{"router/egress/packed_batch.go", "b.dequeueWord(tx, selected, word)", `if selected >= laneResigns {
				b.sender.queue.dequeue(setWord{word.index, word.mask & (word.mask - 1)}, 0)
				word.mask &= -word.mask
			}
			b.dequeueWord(tx, selected, word)`},
			{"router/egress/resign_dequeue.go", ".members.Merge(&added)", ".members.Add(uint8(added.FindFirst()))"},
		},
		format: formatPacked, scenario: "testdata/emergency.json", promise: checker.P5, cause: "no route, although a valley-free path",
	},
}

var packedTestMutants = []testMutant{
	{
		name:      "shared re-signs outlive a change to their routes",
		edits:     []edit{{"router/egress/pipeline.go", "p.resigns.invalidateRoutes(changes)", ""}},
		directory: "router", test: "TestPackedResignsUseNoOutdatedBatch",
	},
	{
		name:      "shared re-signs are sent to a peer that lacks some of their routes",
		edits:     []edit{{"router/egress/shared_resigns.go", "!slices.ContainsFunc(shared.words, isMissing)", "!isMissing(shared.words[0])"}},
		directory: "router", test: "TestSharedResignsNameNoFilteredPrefix",
	},
	{
		name:      "shared re-signs have a tree for a peer without batch signatures",
		edits:     []edit{{"router/egress/shared_resigns.go", "shared.resignForm == b.getResignForm()", "shared.key == b.getResignForm().key"}},
		directory: "router", test: "TestSharedResignsMatchTheKeyFeaturesAndRoleOfEachSession",
	},
	{
		name:      "shared re-signs are sent to a peer that lacks earlier ones",
		edits:     []edit{{"router/egress/shared_resigns.go", " || s.queue.getResignWord(word.setWord) != word", ""}},
		directory: "router/egress", test: "TestSenderReusesABatchOnlyAfterAsManyReceivedResignsAndRecordsItsKeys",
	},
	{
		name:      "the signature of a root is reused for another key",
		edits:     []edit{{"router/ingress/leaf_checks.go", " && known.key == key", ""}},
		directory: "router", test: "TestLeafUnderAnotherKeyThanItsTreeIsInvalid",
	},
	{
		name:      "the digest of a root is reused for another target",
		edits:     []edit{{"router/ingress/leaf_checks.go", " && known.targetASN == targetASN", ""}},
		directory: "router", test: "TestForgedLeavesAreNeverValid",
	},
	{
		name:      "a leaf is sent to a peer without batch signatures",
		edits:     []edit{{"router/egress/resign_dequeue.go", " || s.mayLackTreeFormat(tx)", ""}},
		directory: "router", test: "TestPeerWithoutBatchSignaturesGetsNoTree",
	},
	{
		name:      "key counts are not moved with a group",
		edits:     []edit{{"router/rib/packed_resign.go", "paths.routeCount += int32(routeCount)", ""}},
		directory: "router/rib", test: "TestPackedRoutesAgreeWithModel",
	},
	{
		name:      "a re-sign ignores a withdrawn key",
		edits:     []edit{{"router/ingress/packed_resign.go", " && !path.hasFlaggedKey()", ""}},
		directory: "router/ingress", test: "TestResignUnderAKeyThatIsWithdrawnBeforeItsCommitIsInvalid",
	},
	{
		name:      "a re-sign ignores the updates that overtook it",
		edits:     []edit{{"router/rib/packed_resign.go", "excluded.Len() > 0 &&", "false &&"}},
		directory: "router/ingress", test: "TestResignDoesNotUndoAnAnnouncementThatOvertookIt",
	},
	{
		name:      "a re-sign keeps a member valid that it does not attest",
		edits:     []edit{{"router/rib/packed_resign.go", "moved.Intersect(&staysValid)", "moved.Intersect(&r.scan.valid)"}},
		directory: "router/ingress", test: "FuzzProcessPacked",
	},
	{
		name:      "a re-sign applies to a route on another set",
		edits:     []edit{{"router/rib/set_scan.go", "t.getCandidateSet(stored) != set", "false"}},
		directory: "router/ingress", test: "FuzzProcessPacked",
	},
	{
		name:      "a re-sign changes the SKI of a hop that it does not sign",
		edits:     []edit{{"router/rib/packed_resign.go", " || int(paths.rekeyedCount) > len(resign.Attestations)", ""}},
		directory: "router/ingress", test: "FuzzProcessPacked",
	},
	{
		name:      "a group keeps its attestations after its last route",
		edits:     []edit{{"router/rib/packed_group.go", "t.attestations.releaseAll(group.getAttestations())", ""}},
		directory: "router/ingress", test: "FuzzProcessPacked",
	},
}
