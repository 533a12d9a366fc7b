// Package notify owns the coalescing notification and the counter by which one goroutine wakes another.
package notify

// Send signals channel without blocking. With a capacity of one, signals that the receiver has
// not yet consumed coalesce, and none is lost.
func Send(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
