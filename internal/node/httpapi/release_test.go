package httpapi

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/model"
)

func TestOnlyAMissingPathNamesTheUpgrade(t *testing.T) {
	err := ExplainMissingPath(Errorf(http.StatusNotFound, "not found"))
	require.ErrorContains(t, err, model.UpgradeAdvice)
	require.Equal(t, http.StatusNotFound, GetStatus(err))
	require.EqualError(t, ExplainMissingPath(Errorf(http.StatusConflict, "conflict")), "conflict")
	require.NoError(t, ExplainMissingPath(nil))
}
