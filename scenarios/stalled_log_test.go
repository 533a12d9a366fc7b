package scenarios

import (
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/lab/labtest"
)

func TestRouterWhoseLogIsNotReadRollsItsKeyAndKeepsRouting(t *testing.T) {
	star := initStar(t, false)
	path := star.ResolvePath(star.FindNode("router:b").LogFile)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	labtest.UpLab(t, star.Inventory)
	t.Cleanup(func() { go func() { _, _ = io.Copy(io.Discard, pipe) }() })

	require.NoError(t, pipe.SetWriteDeadline(time.Now().Add(time.Second)))
	for err == nil {
		_, err = pipe.Write([]byte("\n"))
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	star.rollKey("b")
	star.prependPrefix("c", "l")
}
