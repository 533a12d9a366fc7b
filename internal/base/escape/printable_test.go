package escape

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryUnprintableByteIsFoundAtEveryPosition(t *testing.T) {
	for position := range 11 {
		for value := range 256 {
			text := []byte(" ~ ~~  a ~ ")
			text[position] = byte(value)
			require.Equal(t, value >= ' ' && value <= '~', IsPrintableASCII(text), "%q", text)
		}
	}
}
