package cli

import (
	"cmp"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
)

// addViewSources prints a router's ROA-only sources and its unsigned fallbacks.
func addViewSources(output *textOutput, view api.ViewStatus) {
	sources := slices.DeleteFunc(slices.Concat(view.Caches, view.ROASources), func(source api.CacheStatus) bool { return !source.ROAOnly })
	if len(sources) > 0 {
		output.addLine("")
		output.addRow("ROA SOURCE", "CONNECTED", "PAYLOADS", "LAST ERROR")
	}
	for _, source := range sources {
		output.addRow(source.Address, formatYesNo(source.Connected), source.ROACount, cmp.Or(source.LastError, emptyCell))
	}
	if len(view.Fallbacks) > 0 {
		output.addLine("")
		output.addRow("UNSIGNED FROM PEER", "KEY'S ASN", "SKI", "REASON", "WHOLE SESSION")
	}
	for _, fallback := range view.Fallbacks {
		output.addRow(fallback.Peer, fallback.Key.ASN, fallback.Key.SKI, fallback.Reason, formatYesNo(fallback.WholeSession))
	}
}
