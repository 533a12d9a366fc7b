package durable

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
)

// WriteTimeout is how long a TimeoutWriter waits for the disk.
const WriteTimeout = 5 * time.Second

// TimeoutWriter turns a hung disk into a write error. It runs one write at a time, so one that
// completes after its timeout cannot replace a later one. The zero value is ready for use.
type TimeoutWriter struct{ isBusy atomic.Bool }

// IsBusy reports whether a write is in progress.
func (w *TimeoutWriter) IsBusy() bool { return w.isBusy.Load() }

// RunWrite returns the result of write, which writes path. After WriteTimeout it returns an error and leaves
// write running. Until that has returned, RunWrite fails at once without calling its argument.
func (w *TimeoutWriter) RunWrite(path string, write func() error) error {
	if w.isBusy.CompareAndSwap(false, true) {
		result := make(chan error, 1)
		go func() {
			err := write()
			w.isBusy.Store(false)
			result <- err
		}()
		select {
		case err := <-result:
			return err
		case <-time.After(WriteTimeout):
		}
	}
	return fmt.Errorf("write %s: the disk has not completed a write within %s: %w", path, WriteTimeout, os.ErrDeadlineExceeded)
}
