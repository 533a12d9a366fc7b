package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAgreementFollowsTheMajority(t *testing.T) {
	for _, test := range []struct {
		hourOffsets    []int
		expectedOffset time.Duration
	}{
		{nil, 0}, {[]int{5}, 0}, {[]int{0, 0, 5, 5}, 0}, {[]int{-2, 0, 0, 0}, 0},
		{[]int{2, 2}, 2 * time.Hour}, {[]int{-5, -5, -5, 0}, -5 * time.Hour}, {[]int{2, 2, 2, 90}, 2 * time.Hour},
	} {
		var agreement Agreement
		for id, offset := range test.hourOffsets {
			agreement.AddSample(uint64(id), time.Now().Add(time.Duration(offset)*time.Hour))
		}
		require.WithinDuration(t, time.Now().Add(test.expectedOffset), agreement.GetTime(), 10*time.Minute, "%v", test.hourOffsets)
	}
}
