package egress

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/router/policy"
)

func TestFurtherExportChangeKeepsTheWithdrawalOfDefaultRoutes(t *testing.T) {
	_, export := new(policy.Peer).Bind(policy.Session{})
	for _, defaults := range []defaultRoutes{{isEnding: true}, {isEnding: true, isMarked: true}, {isPending: true}} {
		defaults.setExport(export, export)
		require.Equal(t, defaultRoutes{isEnding: true}, defaults)
	}
}
