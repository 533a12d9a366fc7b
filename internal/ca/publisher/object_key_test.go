package publisher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
)

func TestPublisherOfALaterLeaseGeneratesNoObjectKey(t *testing.T) {
	options := createOffline().options
	options.ObjectKeys = NewObjectKeySource()
	defer options.ObjectKeys.Close()
	expected := testutil.Must(New(options).objectKeys.getKey(time.Now()))
	require.Same(t, expected, testutil.Must(New(options).objectKeys.getKey(time.Now())))
	require.Nil(t, options.ObjectKeys.generated)
}
