package failures

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/scenario"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

// orderDelay puts the order just after the first faults, whose hold timers then delay it most.
const orderDelay = time.Second

// OrderSummary describes a federation-wide emergency. Its times run from the order to the revocation of a member's last key.
type OrderSummary struct {
	api.KeyCounts
	// Answering covers the members without a fault on a CA or a router, and All covers every member.
	Answering MemberSummary `json:"answering"`
	All       MemberSummary `json:"all"`
}

// MemberSummary describes one time per member.
type MemberSummary struct {
	Summary
	MaxSeconds float64 `json:"max_seconds"`
}

func (w *workload) addOrder() {
	w.events = append(w.events, scenario.Event{ID: "order", Type: scenario.TypeFederationEmergency, At: w.convertDuration(orderDelay)})
}

// listFailedMembers returns the networks whose CA or routers a fault of events stops or isolates.
func listFailedMembers(m *inventory.Inventory, events []scenario.Event) map[uint32]bool {
	isTarget := map[string]bool{}
	for _, event := range events {
		if event.Scope == scenario.ScopeAll {
			event.Node = event.Isolated[0]
		}
		isTarget[event.Node] = true
	}
	isFailed := map[uint32]bool{}
	for _, node := range m.FilterNodes(func(node *inventory.Node) bool { return node.Role == identity.RoleCA || node.Signing }) {
		isFailed[node.ASN] = isFailed[node.ASN] || isTarget[node.ID] || isTarget[fmt.Sprint("as:", node.ASN)]
	}
	return isFailed
}

func summarizeOrder(ctx context.Context, m *inventory.Inventory, events []scenario.Event) (*OrderSummary, error) {
	progress, err := scenario.FetchLatestOrder(ctx, m)
	isFailed := listFailedMembers(m, events)
	var answering, all []float64
	for _, member := range progress.Progress {
		all = append(all, member.RevokedSeconds)
		if !isFailed[member.ASN] {
			answering = append(answering, member.RevokedSeconds)
		}
	}
	summarizeMembers := func(seconds []float64) MemberSummary {
		return MemberSummary{summarizeTimes(seconds), slices.Max(append(seconds, 0))}
	}
	return &OrderSummary{progress.KeyCounts, summarizeMembers(answering), summarizeMembers(all)}, err
}
