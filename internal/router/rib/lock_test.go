package rib

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/router/transition"
)

func TestShortReadPassesBulkUpdateThatWaitsForBulkRead(t *testing.T) {
	table := NewTable()
	defer table.Close()
	var update sync.WaitGroup
	defer update.Wait()
	table.ReadBulk(func(*ReadTx) {
		update.Go(func() { table.UpdateBulk(transition.CauseLocal, func(*Tx) {}) })
		for table.bulkMutex.TryRLock() {
			table.bulkMutex.RUnlock()
			runtime.Gosched()
		}
		if assert.True(t, table.mutex.TryRLock()) {
			table.mutex.RUnlock()
		}
	})
}
