package inventory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/model"
)

func TestRefusalRemovesOnlyThePrecedingRevocationOfItsKey(t *testing.T) {
	lab := &Inventory{Directory: t.TempDir()}
	first, second := model.SKI{1}, model.SKI{2}
	for _, ski := range []model.SKI{first, first, second} {
		require.NoError(t, lab.RecordRevocation(ski, false))
	}
	earlier := testutil.Must(lab.ReadRequests())
	require.NoError(t, lab.RecordRevocation(first, true))
	require.Equal(t, []RequestRecord{earlier[0], earlier[2]}, testutil.Must(lab.ReadRequests()))
}
