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

// ProfileCall calls run, and meanwhile writes the profiles of nodes to a subdirectory of o.Directory.
func (o ProfileOptions) ProfileCall(
	ctx context.Context, m *inventory.Inventory, nodes []*inventory.Node, subdirectory string, run func() error,
) error {
	var group errgroup.Group
	group.Go(func() error { return o.enterSubdirectory(subdirectory).writeProfiles(ctx, m, nodes) })
	return errors.Join(run(), group.Wait())
}

// writeProfiles returns after o.Seconds.
func (o ProfileOptions) writeProfiles(ctx context.Context, m *inventory.Inventory, nodes []*inventory.Node) error {
	return o.fetchProfiles(ctx, m, nodes, fmt.Sprint("profile?seconds=", o.Seconds))
}

// WriteHeapProfiles writes the heap profiles of nodes to the subdirectory "heap" of o.Directory.
func (o ProfileOptions) WriteHeapProfiles(ctx context.Context, m *inventory.Inventory, nodes []*inventory.Node) error {
	return o.enterSubdirectory("heap").fetchProfiles(ctx, m, nodes, "heap?gc=1")
}

func (o ProfileOptions) enterSubdirectory(name string) ProfileOptions {
	if o.Directory != "" {
		o.Directory = filepath.Join(o.Directory, name)
	}
	return o
}

func (o ProfileOptions) fetchProfiles(ctx context.Context, m *inventory.Inventory, nodes []*inventory.Node, query string) error {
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
		body, err := client.Stream(ctx, http.MethodGet, node.APIAddress+"/debug/pprof/"+query, nil)
		if err != nil {
			return fmt.Errorf("profile of %s: %w", node.ID, err)
		}
		profile, err := io.ReadAll(body)
		path := filepath.Join(o.Directory, filepath.Base(filepath.Dir(node.ConfigFile))+".pprof")
		return errors.Join(err, body.Close(), os.WriteFile(path, profile, 0o644))
	})
}
