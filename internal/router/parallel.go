package router

import (
	"runtime"
	"sync"
)

// cryptoChunkSize is the number of routes that one goroutine signs or verifies in one call.
const cryptoChunkSize = 256

// workerTokens bounds the goroutines that help the sessions' own with cryptography. A peer that
// takes them all delays nobody: a session without a token does its work itself.
var workerTokens = make(chan struct{}, runtime.GOMAXPROCS(0)-1)

func countChunks(length int) int { return (length + cryptoChunkSize - 1) / cryptoChunkSize }

// forEachChunk splits items evenly into countChunks(len(items)) chunks and processes them, in parallel if workers are free.
func forEachChunk[T any](items []T, process func(chunkIndex int, chunk []T)) {
	chunkCount := countChunks(len(items))
	if chunkCount == 0 {
		return
	}
	var workers sync.WaitGroup
	for index := range chunkCount {
		chunk, tokens := items[index*len(items)/chunkCount:(index+1)*len(items)/chunkCount], workerTokens
		if index == chunkCount-1 {
			tokens = nil
		}
		select {
		case tokens <- struct{}{}:
			workers.Go(func() {
				process(index, chunk)
				<-workerTokens
			})
		default:
			process(index, chunk)
		}
	}
	workers.Wait()
}
