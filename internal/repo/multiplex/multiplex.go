// Package multiplex carries many concurrent requests over one stream, with one write for all frames that are ready.
// It lets a follower pass the long-polls of hundreds of caches to the leader without a connection for each.
package multiplex

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// A frame is an ID, the sizes of a label and a body, and those two. A request's label names its caller and path. A response
// has the ID of its request, and its status as the label. The frame with ID 0 only shows that the stream is alive.
const (
	headerBytes     = 16
	maxLabelBytes   = 1 << 10
	bufferBytes     = 64 << 10
	sendQueueLength = 256
	// maxPendingCount bounds the requests in progress on one stream.
	maxPendingCount = 1 << 15
)

// MaxBodyBytes limits Message.Body. A larger one ends the stream.
const MaxBodyBytes = 16 << 20

// MaxPendingPerOwner bounds one owner's requests in progress on one stream, abandoned ones included.
const MaxPendingPerOwner = 256

// ErrFull means that Call has not sent its request, because the stream or the owner has too many in progress.
var ErrFull = errors.New("the stream has reached its limit of requests in progress")

// Message is a request or a response.
type Message struct {
	Label string
	Body  []byte
}

type frame struct {
	id uint64
	Message
}

func readFrame(reader io.Reader) (frame, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	labelSize, bodySize := binary.BigEndian.Uint32(header[8:]), binary.BigEndian.Uint32(header[12:])
	if labelSize > maxLabelBytes || bodySize > MaxBodyBytes {
		return frame{}, fmt.Errorf("frame has a label of %d and a body of %d bytes; the limits are %d and %d",
			labelSize, bodySize, maxLabelBytes, MaxBodyBytes)
	}
	content := make([]byte, labelSize+bodySize)
	_, err := io.ReadFull(reader, content)
	return frame{binary.BigEndian.Uint64(header[:]), Message{string(content[:labelSize]), content[labelSize:]}}, err
}

// writeFrame leaves an error in writer, for its Flush.
func writeFrame(writer *bufio.Writer, sent frame) {
	header := binary.BigEndian.AppendUint64(writer.AvailableBuffer(), sent.id)
	header = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(header, uint32(len(sent.Label))), uint32(len(sent.Body)))
	_, _ = writer.Write(append(header, sent.Label...))
	_, _ = writer.Write(sent.Body)
}

// sendFrames writes the frames of queue until ctx ends, and at least three per timeout.
func sendFrames(ctx context.Context, output io.Writer, queue <-chan frame, timeout time.Duration) error {
	writer, keepalive := bufio.NewWriterSize(output, bufferBytes), time.NewTicker(timeout/3)
	defer keepalive.Stop()
	for next := (frame{}); ; {
		writeFrame(writer, next)
		runtime.Gosched() // Senders that are already runnable share this write.
		for range len(queue) {
			writeFrame(writer, <-queue)
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		select {
		case next = <-queue:
		case <-keepalive.C:
			next = frame{}
		case <-ctx.Done():
			return nil
		}
	}
}

// receiveFrames passes each frame of input to handleFrame until either fails. It calls abort after timeout without input.
func receiveFrames(input io.Reader, timeout time.Duration, abort func(), handleFrame func(frame) error) error {
	silence := time.AfterFunc(timeout, abort)
	defer silence.Stop()
	for reader := bufio.NewReaderSize(timerResettingReader{input, silence, timeout}, bufferBytes); ; {
		received, err := readFrame(reader)
		if err == nil {
			err = handleFrame(received)
		}
		if err != nil {
			return err
		}
	}
}

type timerResettingReader struct {
	io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r timerResettingReader) Read(buffer []byte) (int, error) {
	defer r.timer.Reset(r.timeout)
	return r.Reader.Read(buffer)
}

// Serve answers the requests in the body of request concurrently, until checkPeer fails, or the stream ends or is silent for timeout.
func Serve(writer http.ResponseWriter, request *http.Request, timeout time.Duration, checkPeer func() error,
	answer func(context.Context, Message) Message,
) {
	controller := http.NewResponseController(writer)
	if controller.EnableFullDuplex() != nil || controller.SetReadDeadline(time.Time{}) != nil {
		return
	}
	writer.Header().Set("Connection", "close")
	ctx, cancel := context.WithCancel(request.Context())
	var tasks errgroup.Group
	tasks.SetLimit(maxPendingCount + 2)
	responses := make(chan frame, sendQueueLength)
	tasks.Go(func() error {
		<-ctx.Done()
		return errors.Join(controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now()))
	})
	tasks.Go(func() error {
		defer cancel()
		return sendFrames(ctx, flushingWriter{writer, controller}, responses, timeout)
	})
	_ = receiveFrames(request.Body, timeout, cancel, func(received frame) error { // The client sees the end of the stream.
		err := checkPeer()
		if err == nil && received.id != 0 {
			tasks.Go(func() error {
				select {
				case responses <- frame{received.id, answer(ctx, received.Message)}:
				case <-ctx.Done():
				}
				return nil
			})
		}
		return err
	})
	cancel()
	_ = tasks.Wait()
}

type flushingWriter struct {
	writer     io.Writer
	controller *http.ResponseController
}

func (w flushingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	return count, errors.Join(err, w.controller.Flush())
}

// Client is the requesting end of one stream. It is safe for concurrent use.
type Client struct {
	// ctx ends with the stream, and has the cause.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	requests chan frame

	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]pendingCall
	// pendingCounts counts the elements of pending by owner.
	pendingCounts map[uint32]int
}

type pendingCall struct {
	owner    uint32
	response chan Message
}

// Dial returns at once. open must send a request with the given body to Serve, and return the response's body.
// The stream ends with ctx, with an error, or after timeout without input.
func Dial(ctx context.Context, timeout time.Duration, open func(context.Context, io.Reader) (io.ReadCloser, error)) *Client {
	ctx, cancel := context.WithCancelCause(ctx)
	c := &Client{
		ctx: ctx, cancel: cancel, requests: make(chan frame, sendQueueLength),
		pending: map[uint64]pendingCall{}, pendingCounts: map[uint32]int{},
	}
	body, output := io.Pipe()
	context.AfterFunc(ctx, func() { _ = output.CloseWithError(context.Cause(ctx)) })
	go func() { cancel(sendFrames(ctx, output, c.requests, timeout)) }()
	go func() {
		abort := func() { cancel(fmt.Errorf("the stream has been silent for %s", timeout)) }
		openTimer := time.AfterFunc(timeout, abort)
		input, err := open(ctx, body)
		openTimer.Stop()
		if err == nil {
			defer func() { _ = input.Close() }()
			err = receiveFrames(input, timeout, abort, c.deliverResponse)
		}
		cancel(err)
	}()
	return c
}

func (c *Client) deliverResponse(received frame) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if call, exists := c.pending[received.id]; exists {
		call.response <- received.Message
		c.pendingCounts[call.owner]--
		delete(c.pending, received.id)
	}
	return nil
}

// Close ends the stream.
func (c *Client) Close() { c.cancel(nil) }

// HasEnded reports whether every Call fails.
func (c *Client) HasEnded() bool { return c.ctx.Err() != nil }

// Call returns the response to a request on behalf of owner. The end of ctx does not cancel the request at the server.
func (c *Client) Call(ctx context.Context, owner uint32, request Message) (Message, error) {
	response := make(chan Message, 1)
	c.mutex.Lock()
	if len(c.pending) == maxPendingCount || c.pendingCounts[owner] == MaxPendingPerOwner {
		c.mutex.Unlock()
		return Message{}, ErrFull
	}
	c.lastID++
	sent := frame{c.lastID, request}
	c.pending[sent.id] = pendingCall{owner, response}
	c.pendingCounts[owner]++
	c.mutex.Unlock()
	for queue := c.requests; ; {
		select {
		case queue <- sent:
			queue = nil
		case result := <-response:
			return result, nil
		case <-c.ctx.Done():
			return Message{}, context.Cause(c.ctx)
		case <-ctx.Done():
			if queue != nil { // The server will not answer, so this frees the ID.
				_ = c.deliverResponse(sent)
			}
			return Message{}, ctx.Err()
		}
	}
}
