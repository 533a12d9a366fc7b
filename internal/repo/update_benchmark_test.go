package repo

import (
	"crypto/rand"
	"fmt"
	"io"
	"testing"

	"pathseal.example/pathseal/internal/rpki/rrdp"
)

// BenchmarkMergedUpdate measures what one cache costs a replica, without TLS, after 400 members have replaced a key.
func BenchmarkMergedUpdate(b *testing.B) {
	const memberCount = 400
	current, cursor := newEmptyState(), rrdp.Cursor{}
	for round := range 2 {
		cursor = rrdp.Cursor{Position: current.Position, HistoryHash: current.History.Hash}
		for asn := uint32(1); asn <= memberCount; asn++ {
			point := objectMap{}
			for name, size := range map[string]int{"a.mft": 2500, "a.crl": 700, fmt.Sprint(round, ".cer"): 1000} {
				content := make([]byte, size)
				_, _ = rand.Read(content)
				point[fmt.Sprintf("rsync://repository.example/repo/as%d/%s", asn, name)] = content
			}
			current = current.applyCommand(newPublicationCommand(current, asn, point))
		}
	}
	for b.Loop() {
		update, _ := current.buildUpdate(cursor)
		compact, _ := update.(*rrdp.MergedDelta).ToCompact()
		_ = compact.Encode(io.Discard)
	}
}
