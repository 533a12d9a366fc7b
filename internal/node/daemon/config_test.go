package daemon

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/node/identity"
)

func TestValidateDoesNotReadTheDataDirectory(t *testing.T) {
	settings := Common{DataDirectory: os.DevNull}
	require.NoError(t, settings.Validate())
	_, err := New(identity.RoleCache, settings)
	require.ErrorContains(t, err, "data_directory "+os.DevNull+" is not a directory")
}
