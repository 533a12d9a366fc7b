package publication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEmergencyPassesTheRequestsOfOtherMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := make(chan struct{}, maxMemberRequestCount+1)
		busy, other := &MemberWatch{admission: newAdmission(slots)}, &MemberWatch{admission: newAdmission(slots)}
		isAdmitted := func(member *MemberWatch) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := member.admission.admitRequest(ctx)
			return err == nil
		}
		for range maxMemberRequestCount {
			require.True(t, isAdmitted(busy))
		}
		require.False(t, isAdmitted(busy), "one member took the last slot")
		require.True(t, isAdmitted(other))
		require.False(t, isAdmitted(other))

		time.AfterFunc(time.Second, func() { other.SetUrgent(true) })
		require.True(t, isAdmitted(other), "the waiting request did not pass")
		other.SetUrgent(false)
		require.False(t, isAdmitted(other))
	})
}
