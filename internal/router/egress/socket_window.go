package egress

import "time"

// minSocketWindow lets one batch be signed while another is written.
const minSocketWindow = 2

// socketWindow bounds the unwritten bulk batches of a session without markers. Nothing can pass a dequeued batch,
// so one per processor would put seconds of a slow peer's input ahead of an emergency's re-sign. The zero value has the minimum size.
type socketWindow struct{ extraSize int }

func (w *socketWindow) getSize() int { return minSocketWindow + w.extraSize }

// recordBatch grows the window, up to maxSize, while signing is the bottleneck, and halves it while the socket is.
func (w *socketWindow) recordBatch(encodeTime, writeTime time.Duration, maxSize int) {
	if writeTime > encodeTime {
		w.extraSize /= 2
	} else if w.getSize() < maxSize {
		w.extraSize++
	}
}
