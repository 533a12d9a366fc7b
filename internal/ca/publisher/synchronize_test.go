package publisher

import (
	"context"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
)

func TestStartedPublisherReplacesAManifestThatIsNotItsLatest(t *testing.T) {
	p := createConnected(t)
	synchronize := func() {
		p.SetDesired(&Desired{Acknowledge: func(context.Context, model.Position) {}})
		testutil.Must(p.synchronizePoint(t.Context(), func(context.Context, ReadBack) error { return nil }))
	}
	synchronize()
	// The saved number is higher after a recovery of the repository, and lower at a standby or restored CA.
	for numberOffset, expectedCount := range map[int64]uint64{0: 0, 1: 1, -1: 1} {
		options := p.options
		options.State = p.state
		options.State.Number = new(big.Int).Add(p.state.Number, big.NewInt(numberOffset))
		p = New(options)
		synchronize()
		p.RequestReadBack()
		synchronize()
		require.Equal(t, expectedCount, p.GetStatus().PublicationCount, "offset %d", numberOffset)
	}
}
