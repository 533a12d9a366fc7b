package repo

import (
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/publication"
	"pathseal.example/pathseal/internal/rpki/rtr"
)

const payloadsPerTestROA = 10_000

var getTestROA = sync.OnceValue(func() []byte {
	prefixes := make([]rpki.ROAPrefix, payloadsPerTestROA)
	for index := range prefixes {
		prefixes[index].Prefix = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index)}), 24)
	}
	return testutil.Must(newTestAnchor().IssueROA("a.roa", firstASN, prefixes, rpki.ObjectTemplate{
		Key: getTestKeys().endEntity, Validity: newValidity(),
	}))
})

func listROAFiles(payloadCount int) objectMap {
	files := objectMap{}
	for index := range payloadCount / payloadsPerTestROA {
		files[fmt.Sprint(index, rpki.ROAExtension)] = getTestROA()
	}
	return files
}

func TestStandardClientIsHeldToThePayloadQuota(t *testing.T) {
	c, members := startCluster(t, firstASN, secondASN)
	member := members[0]
	members[1].requestLease(t, createLeaseRequest(member.Key, 1)) // From here on, a large query is replicated in batches.
	member.publishObjects(t, member.issuePoint(pointContent{1, 1, nil, listROAFiles(200_000)}))
	excessive := publication.DiffObjects(member.objects, member.issuePoint(pointContent{2, 2, nil, listROAFiles(1_010_000)}))
	testutil.WaitUntil(t, testTimeout, "the query is refused", func() bool {
		_, err := member.client.Publish(t.Context(), excessive)
		require.Error(t, err)
		return strings.Contains(err.Error(), "1010000 ROA payloads exceed a member's quota")
	})
	c.requireMirrored(c.newMirror(allReplicas...), member)
}

func TestLargeMembersLeaveRoomForSmallOnesAndForRevocations(t *testing.T) {
	current := newEmptyState()
	current.Publishers = map[uint32]*publisher{}
	for asn := range uint32(3) { // An earlier release accepted more than the quota.
		current.Publishers[1+asn] = &publisher{Objects: listROAFiles(1_100_000)}
	}
	checkObjects := func(asn uint32, next objectMap) error {
		return new(usageCache).checkQuotas(current, asn, next, publication.DiffObjects(current.getPublisher(asn).Objects, next))
	}
	require.NoError(t, checkObjects(firstASN, listROAFiles(50_000)))
	require.ErrorContains(t, checkObjects(firstASN, listROAFiles(60_000)), "the federation's quota")
	require.NoError(t, checkObjects(0, listROAFiles(700_000)), "the trust anchor retains the origins of a large member")
	require.ErrorContains(t, checkObjects(0, listROAFiles(710_000)), "quota of 4000000")
	withRevocation := listROAFiles(1_100_000)
	withRevocation["a.crl"] = make([]byte, rpki.MaxObjectSize)
	withRevocation["a.cer"] = []byte("standby")
	require.NoError(t, checkObjects(1, withRevocation))
	require.Less(t, payloadQuota.totalLimit, rtr.MaxROACount)
}

func TestRetainedOriginsCountOnlyTowardsTheTotalQuota(t *testing.T) {
	current := newEmptyState()
	current.Publishers = map[uint32]*publisher{}
	for asn, payloadCount := range map[uint32]int{0: 60_000, 1: 1_000_000, 2: 1_000_000, 3: 900_000} {
		current.Publishers[asn] = &publisher{Objects: listROAFiles(payloadCount), LastSerial: 1}
	}
	checkPayloads := func(payloadCount int) error {
		next := listROAFiles(payloadCount)
		return new(usageCache).checkQuotas(current, firstASN, next, publication.DiffObjects(nil, next))
	}
	require.NoError(t, checkPayloads(100_000))
	require.ErrorContains(t, checkPayloads(110_000), "quota of 3060000")
	current.Publishers[0].Objects = listROAFiles(1_010_000) // An earlier release accepted more than a member's quota.
	require.ErrorContains(t, checkPayloads(100_000), "quota of 4000000")
}

func TestWriteRateLimitsOneMemberButNoRevocation(t *testing.T) {
	var rates writeRates
	now := time.Now()
	addition := publication.Change{URI: "a.cer", Content: []byte("new")}
	withdrawal := publication.Change{URI: "b.cer", OldHash: "old"}
	countAdmitted := func(asn uint32, changes ...publication.Change) (count int) {
		write := &command{ASN: asn, Publication: &publicationCommand{Changes: changes}}
		for ; count < 10_000 && rates.checkRate(asn, write.classifyWrite(), now) == nil; count++ {
			rates.chargeCommand(write, 1, now)
		}
		return count
	}
	for _, asn := range []uint32{firstASN, secondASN} {
		require.Equal(t, 2048, countAdmitted(asn, publication.Change{URI: "a.roa", Content: []byte("roa")}))
		require.Equal(t, 2048, countAdmitted(asn, addition))
		require.Equal(t, 2048, countAdmitted(asn, addition, withdrawal))
		require.Equal(t, 10_000, countAdmitted(asn, withdrawal))
	}
	now = now.Add(time.Second)
	require.Equal(t, 32, countAdmitted(firstASN, addition))
}
