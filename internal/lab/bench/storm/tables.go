package storm

import (
	"cmp"
	"context"
	"time"

	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/ageing"
	"pathseal.example/pathseal/internal/lab/bench/gauges"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/operator/progress"
)

// Tables describes the routers' tables at the start of a measurement. The counts are sums over the signing routers.
type Tables struct {
	SignatureFormat string `json:"signature_format"`
	MaxSetSize      uint16 `json:"max_set_size,omitempty"`
	BatchSignatures bool   `json:"batch_signatures,omitempty"`
	// AgeingSeconds is 0 for a fresh table.
	AgeingSeconds        float64 `json:"ageing_seconds"`
	SignedRouteCount     int     `json:"signed_route_count"`
	PrefixSetCount       int     `json:"prefix_set_count"`
	StoredSignatureCount int     `json:"stored_signature_count"`
}

// PrepareTables ages the tables unless isFresh, and describes them.
func PrepareTables(ctx context.Context, m *inventory.Inventory, isFresh bool, seed uint64, reporter *progress.Reporter) (Tables, error) {
	startTime := time.Now()
	if isFresh {
		return describeTables(ctx, m)
	}
	if err := ageing.Run(ctx, m, seed, reporter); err != nil {
		return Tables{}, err
	}
	ageingSeconds := time.Since(startTime).Seconds()
	tables, err := describeTables(ctx, m)
	tables.AgeingSeconds = ageingSeconds
	return tables, err
}

func describeTables(ctx context.Context, m *inventory.Inventory) (Tables, error) {
	routers := lab.ListSigningRouters(m)
	sums := make([]gauges.Sum, len(routers))
	err := runForEach(routers, func(index int, node *inventory.Node) error {
		client, err := m.GetClient(node)
		if err == nil {
			sums[index], err = gauges.Fetch(ctx, client.HTTP, "https://"+node.APIAddress)
		}
		return err
	})
	if err != nil {
		return Tables{}, err
	}
	tables := Tables{SignatureFormat: cmp.Or(m.SignatureFormat, string(model.FormatBGPsec)), MaxSetSize: m.MaxSetSize}
	tables.BatchSignatures = m.BatchSignatures
	for _, sum := range sums {
		tables.SignedRouteCount += sum("received_routes", "valid")
		tables.PrefixSetCount += sum("prefix_sets", "")
		tables.StoredSignatureCount += sum("stored_signatures", "")
	}
	return tables, nil
}
