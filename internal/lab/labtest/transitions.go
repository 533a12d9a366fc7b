package labtest

import (
	"bufio"
	"os"
	"testing"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/router/transition"
)

// ReadTransitions returns a reader of the records that router has made so far.
func ReadTransitions(t testing.TB, m *inventory.Inventory, router *inventory.Node) *transition.Reader {
	file := testutil.Must(os.Open(m.ResolvePath(router.TransitionLog)))
	t.Cleanup(func() { _ = file.Close() })
	return transition.NewReader(bufio.NewReader(testutil.Must(transition.NewLogSource(file))))
}
