package member

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/node/api"
)

// outputTimeout limits the wait for the end of a command's output after its exit.
const outputTimeout = time.Second

// collectCommandOutput runs command with runWithWatchdog. A background process that inherits its output may
// continue to write, which exec.Cmd.WaitDelay would end with SIGPIPE.
func collectCommandOutput(command *exec.Cmd, watchdogTimeout time.Duration) (stdout, stderr []byte, err error) {
	var buffers [2]truncatingBuffer
	var readers sync.WaitGroup
	runWithPipes := func() error {
		for index, stream := range []*io.Writer{&command.Stdout, &command.Stderr} {
			reader, writer, err := os.Pipe()
			if err != nil {
				return err
			}
			defer func() { _ = writer.Close() }()
			*stream = writer
			readers.Go(func() {
				_, _ = io.Copy(&buffers[index], reader) // Neither the pipe nor the buffer fails.
				_ = reader.Close()
			})
		}
		return runWithWatchdog(command, watchdogTimeout)
	}
	err = runWithPipes()
	ctx, cancel := context.WithTimeout(context.Background(), outputTimeout)
	go func() {
		readers.Wait()
		cancel()
	}()
	<-ctx.Done()
	return buffers[0].copyContent(), buffers[1].copyContent(), err
}

// truncatingBuffer keeps one byte more than the largest valid request, and discards the rest. It is safe for concurrent use.
type truncatingBuffer struct {
	mutex   sync.Mutex
	content []byte
}

func (b *truncatingBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.content = append(b.content, data[:min(len(data), api.MaxKeyRequestBytes+1-len(b.content))]...)
	return len(data), nil
}

func (b *truncatingBuffer) copyContent() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return bytes.Clone(b.content)
}
