package inventory

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const statusLogName = "statuses.jsonl"

// StatusRecord is one line of the status log: what a node showed its operator at some time from Start to End.
type StatusRecord struct {
	Version int       `json:"version"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
	// Node is a node ID.
	Node string `json:"node"`
	// ViewState and ValidRouteCount come from a signing router.
	ViewState       string `json:"view_state,omitempty"`
	ValidRouteCount int    `json:"valid_route_count,omitempty"`
	// RevokedKeys holds keys that a CA lists as revoked.
	RevokedKeys []model.KeyID `json:"revoked_keys,omitempty"`
}

// HasAuditedStatus reports whether FetchStatus applies to the node.
func (n *Node) HasAuditedStatus() bool {
	return n.Signing || n.Role == identity.RoleCA && n.ID != TrustAnchorID
}

// FetchStatus reads the status of a signing router or the keys of a member's CA.
func (m *Inventory) FetchStatus(ctx context.Context, node *Node) (record StatusRecord, err error) {
	record = StatusRecord{Version: Version, Start: time.Now(), Node: node.ID}
	if node.Role == identity.RoleRouter {
		var status api.RouterStatus
		err = m.Get(ctx, node, api.PathRouterStatus, &status)
		record.ViewState = status.View.State
		record.ValidRouteCount = status.Routes.Best.Valid + status.Routes.Received.Valid
	} else {
		var keys []api.Key
		err = m.Get(ctx, node, api.PathKeys+"?"+api.QueryUnconfirmed, &keys)
		for _, key := range keys {
			if key.State == api.KeyRevoked {
				record.RevokedKeys = append(record.RevokedKeys, key.KeyID)
			}
		}
	}
	record.End = time.Now()
	return record, err
}

// AppendStatus appends record to the status log.
func (m *Inventory) AppendStatus(record StatusRecord) error {
	return m.appendLine(statusLogName, record)
}

// ReadStatuses returns the status log in the order of writing.
func (m *Inventory) ReadStatuses() ([]StatusRecord, error) {
	return ReadLines(m.ResolvePath(statusLogName), Version, func(record *StatusRecord) int { return record.Version })
}
