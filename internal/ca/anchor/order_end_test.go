package anchor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestOrderWhosePurgeHasTimedOutIsNotFollowed(t *testing.T) {
	revokedAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	progress := api.OrderProgress{Progress: []api.MemberProgress{{State: api.MemberPurging, RevokedSeconds: 600}}}
	progress.Request.At = revokedAt.Add(-10 * time.Minute)
	for age, expected := range map[time.Duration]bool{time.Minute: false, 3 * time.Minute: true} {
		progress.Time = revokedAt.Add(age)
		require.Equal(t, expected, hasOrderEnded(progress, model.Cycle(time.Minute)))
	}
}
