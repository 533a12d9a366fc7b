package storm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
)

// ProfileOptions asks for CPU profiles that start with the first rollover.
type ProfileOptions struct {
	// Directory gets one file for each node. If it is empty, no profile is taken.
	Directory string
	Seconds   int
}

// runForEach calls run for all items at once.
func runForEach[T any](items []T, run func(index int, item T) error) error {
	var group errgroup.Group
	for index, item := range items {
		group.Go(func() error { return run(index, item) })
	}
	return group.Wait()
}

// profileCall calls run, and meanwhile writes the profiles of nodes to a subdirectory of o.Directory.
func (o ProfileOptions) profileCall(
	ctx context.Context, m *inventory.Inventory, nodes []*inventory.Node, subdirectory string, run func() error,
) error {
	if o.Directory != "" {
		o.Directory = filepath.Join(o.Directory, subdirectory)
	}
	var group errgroup.Group
	group.Go(func() error { return o.writeProfiles(ctx, m, nodes) })
	return errors.Join(run(), group.Wait())
}

// writeProfiles returns after o.Seconds.
func (o ProfileOptions) writeProfiles(ctx context.Context, m *inventory.Inventory, nodes []*inventory.Node) error {
	if o.Directory == "" {
		return nil
	}
	if err := os.MkdirAll(o.Directory, 0o755); err != nil {
		return err
	}
	return runForEach(nodes, func(_ int, node *inventory.Node) error {
		client, err := m.GetClient(node)
		if err != nil {
			return err
		}
		body, err := client.Stream(ctx, http.MethodGet, fmt.Sprintf("%s/debug/pprof/profile?seconds=%d", node.APIAddress, o.Seconds), nil)
		if err != nil {
			return fmt.Errorf("CPU profile of %s: %w", node.ID, err)
		}
		profile, err := io.ReadAll(body)
		path := filepath.Join(o.Directory, filepath.Base(filepath.Dir(node.ConfigFile))+".pprof")
		return errors.Join(err, body.Close(), os.WriteFile(path, profile, 0o644))
	})
}
