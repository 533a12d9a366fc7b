package upgrade

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/router/transition"
)

// churnOrigins maps each prefix that flaps to the router that originates it.
var churnOrigins = map[netip.Prefix]string{
	netip.MustParsePrefix("10.0.0.128/25"): "router:r1",
	netip.MustParsePrefix("10.3.0.128/25"): "router:r5",
	netip.MustParsePrefix("10.5.0.128/25"): "router:r7",
}

// startChurn announces, prepends and withdraws the prefixes of churnOrigins until stop withdraws them.
func (f *fabric) startChurn() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	f.t.Cleanup(group.Wait)
	postOrigination := func(origination api.Origination) error {
		return f.Post(f.t.Context(), f.FindNode(churnOrigins[origination.Prefix]), api.PathOriginate, []api.Origination{origination}, nil)
	}
	for prefix := range churnOrigins {
		group.Go(func() {
			for index := uint8(0); clock.Sleep(ctx, 100*time.Millisecond); index = (index + 1) % 3 {
				_ = postOrigination(api.Origination{Prefix: prefix, PrependCount: index % 2,
					Withdraw: index == 2}) // The router may be restarting.
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
		for prefix := range churnOrigins {
			require.NoError(f.t, postOrigination(api.Origination{Prefix: prefix, Withdraw: true}))
		}
	}
}

// isValleyFree reports whether each network on the path to receiver carries it from or to a customer.
func (f *fabric) isValleyFree(receiver uint32, hops []transition.Hop) bool {
	hasCustomer := func(provider, customer uint32) bool {
		return slices.Contains(f.Relationships, inventory.Relationship{A: provider, B: customer})
	}
	path := []uint32{receiver}
	for _, hop := range hops {
		path = append(path, hop.ASN)
	}
	for path = slices.Compact(path); len(path) >= 3; path = path[1:] {
		if !hasCustomer(path[1], path[0]) && !hasCustomer(path[1], path[2]) {
			return false
		}
	}
	return true
}

// checkTransitions is stricter than the audit, which exempts restarts and emergencies: after since,
// no router may receive a leaked route or lose a route that does not flap.
func (f *fabric) checkTransitions(since time.Time) {
	for _, router := range f.ListNodes(identity.RoleRouter) {
		reader := labtest.ReadTransitions(f.t, f.Inventory, router)
		var lost, leaked []string
		churnCount := 0
		for {
			record, err := reader.Next()
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				break
			}
			require.NoError(f.t, err)
			description := record.Time.Format(time.StampMilli) + " " + record.Route.Prefix.String()
			switch {
			case record.Time.Before(since):
			case record.Kind == transition.KindRoute && !f.isValleyFree(router.ASN, record.Route.Hops):
				leaked = append(leaked, description)
			case record.Kind == transition.KindBest && churnOrigins[record.Route.Prefix] != "":
				churnCount++
			case record.Kind == transition.KindBest && record.Route.State == model.RouteAbsent:
				lost = append(lost, description)
			}
		}
		assert.Empty(f.t, lost, "routes lost at %s", router.Name)
		assert.Empty(f.t, leaked, "routes leaked to %s", router.Name)
		assert.Positive(f.t, churnCount, "best-path changes by churn at %s", router.Name)
	}
}
