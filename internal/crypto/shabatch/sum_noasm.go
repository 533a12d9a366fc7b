//go:build !amd64 || purego

package shabatch

func sumMessages(messages [][]byte, digests [][32]byte) { sumSerially(messages, digests) }
