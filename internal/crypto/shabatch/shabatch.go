// Package shabatch computes the SHA-256 digests of many short messages. With
// AVX-512 it hashes sixteen messages at a time, and with the SHA instructions two.
// Otherwise it uses crypto/sha256.
package shabatch

//go:generate go run ./asmgen -out compress_amd64.s -stubs compress_amd64.go -pkg shabatch

import "crypto/sha256"

// Sum sets digests[i] to the SHA-256 digest of messages[i]. It does not allocate
// and is safe for concurrent use.
func Sum(messages [][]byte, digests [][32]byte) {
	sumMessages(messages, digests[:len(messages)])
}

func sumSerially(messages [][]byte, digests [][32]byte) {
	for i, message := range messages {
		digests[i] = sha256.Sum256(message)
	}
}
