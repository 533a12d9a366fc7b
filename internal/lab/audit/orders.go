package audit

import (
	"context"
	"fmt"
	"slices"

	"pathseal.example/pathseal/internal/lab/audit/checker"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
)

// mentionsOrder reports whether the lab has requested a federation-wide emergency, or a CA has carried one out.
func mentionsOrder(evidence *checker.Evidence) bool {
	return slices.ContainsFunc(evidence.Requests, func(request inventory.RequestRecord) bool { return request.Path == api.PathOrders }) ||
		slices.ContainsFunc(evidence.KeyEvents, func(event api.KeyEvent) bool { return event.Rollover != nil && event.Rollover.Order != "" })
}

// readOrders asks the ledger, because a request may have taken effect without an answer, and the trust anchor chooses its deadline.
func readOrders(ctx context.Context, m *inventory.Inventory) ([]ledger.Order, error) {
	repository, err := m.OpenRepository()
	if err != nil {
		return nil, err
	}
	defer repository.Close()
	query := ledger.Query{Kinds: []ledger.Kind{ledger.KindReplacementOrdered}}
	page, err := repository.ReadLedgerPage(ctx, api.LedgerRead{Query: query, Limit: api.MaxLedgerPageLength})
	if err != nil {
		return nil, fmt.Errorf("read the orders of federation-wide emergencies: %w", err)
	}
	return new(ledger.State).ApplyEntries(page.Entries...).ListOrders(), nil
}
