package rpki

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/base/testutil"
)

// TestReusedOutputsEqualThoseOfAWholeWalk gives two validators the same history. Two members share an ASN and a router key.
func TestReusedOutputsEqualThoseOfAWholeWalk(t *testing.T) {
	anchor, random := newTestAnchor(), rand.New(rand.NewPCG(1, 2))
	members := []*testCA{anchor.addMember(0, 90*day), anchor.addMember(1, 9*day)}
	members = append(members, anchor.addMemberWithResources(2, 90*day, NewResources([]uint32{64500}, parsePrefixes("10.2.0.0/16"))))
	shared := members[0].addRouter(5 * day)
	members[2].files["shared.cer"] = testutil.Must(members[2].ReissueCertificate(shared)).Raw
	tal := NewTAL(anchor.Certificate, "https://127.0.0.1/ta.cer")
	reusing, walking := testutil.Must(NewValidator(tal, anchor.Certificate.Raw)), testutil.Must(NewValidator(tal, anchor.Certificate.Raw))
	anchor.reissueManifest(makeValidity(60*day), makeValidity(60*day))
	now, previous, reusedCount := testStart, &Result{}, 0
	for step := range 300 {
		index := random.IntN(len(members))
		member, lifetime := members[index], max(now.Sub(testStart), 0)+time.Duration(1+random.IntN(48))*time.Hour
		names := slices.Sorted(maps.Keys(member.files))
		switch random.IntN(7) {
		case 0:
			member.addRouter(lifetime)
		case 1:
			member.revokeCertificate(member.addRouter(lifetime))
		case 2:
			member.addROA(fmt.Sprint(step%3, ROAExtension), lifetime, parsePrefixes(fmt.Sprintf("10.%d.%d.0/24", index, step%5))...)
		case 3:
			if len(names) > 0 {
				delete(member.files, names[random.IntN(len(names))])
			}
		case 4:
			now = now.Add(time.Duration(random.IntN(16)-4) * time.Hour)
		case 5:
			anchor.reissueManifest(makeValidity(lifetime), makeValidity(60*day))
		}
		if random.IntN(3) > 0 {
			member.reissueManifest(makeValidity(lifetime), makeValidity(60*day))
		}
		objects := map[string][]byte{}
		for _, ca := range append(members, anchor) {
			for name, content := range ca.files {
				if ca != member || step%17 > 0 {
					objects[ca.Certificate.RepositoryURI+name] = content
				}
			}
		}
		reusing.ReplaceObjects(objects)
		walking.ReplaceObjects(objects)
		walking.outputs, walking.keys, walking.roas = nil, keySet{}, roaSet{}
		walking.walkCount++
		walking.version++
		actual, expected := reusing.Validate(now), walking.Validate(now)
		require.True(t, slices.Equal(expected.RouterKeys, actual.RouterKeys) && slices.Equal(expected.ROAs, actual.ROAs), step)
		require.Equal(t, []any{expected.Problems, expected.DegradedASNs, expected.NextValidationAt, walking.ListFallbackObjects()},
			[]any{actual.Problems, actual.DegradedASNs, actual.NextValidationAt, reusing.ListFallbackObjects()}, step)
		for _, asn := range []uint32{64500, 64501} {
			isSame := slices.Equal(SelectKeysByASN(previous.RouterKeys, asn), SelectKeysByASN(actual.RouterKeys, asn))
			require.Equal(t, !isSame, slices.Contains(actual.ChangedKeyASNs, asn), step)
		}
		require.True(t, slices.Equal(slices.Collect(sortedset.Diff(previous.ROAs, actual.ROAs, ROAPayload.Compare)), actual.ROAChanges), step)
		for _, output := range reusing.outputs {
			if len(output.keys) > 0 && output.checkedAt != now {
				reusedCount++
			}
		}
		previous = actual
	}
	require.Greater(t, reusedCount, 10)
}
