package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSocketWindowGrowsForAFastPeerAndShrinksForASlowOne(t *testing.T) {
	var window socketWindow
	assert.Equal(t, minSocketWindow, window.getSize())
	for range 100 {
		window.recordBatch(20*time.Millisecond, time.Millisecond, 32)
	}
	assert.Equal(t, 32, window.getSize())
	for range 5 {
		window.recordBatch(20*time.Millisecond, time.Second, 32)
	}
	assert.Equal(t, minSocketWindow, window.getSize())
}
