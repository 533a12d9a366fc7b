//go:build !linux

package p256

func (t *table) allocateEntries() {
	t.entries = make([]entry, t.countBytes()/entryBytes)
}
