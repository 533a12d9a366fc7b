package proxy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"

	"pathseal.example/pathseal/internal/bgp/bfd"
)

// bfdProcess is the child process that relays BFD. In the process of a Set, a packet would wait for the goroutines of the TCP
// proxies and of an audit, and for their garbage collection (journal/bugs/lab-relay-ends-bfd-sessions.md).
// The zero value starts the process with the first request. It is not safe for concurrent use.
type bfdProcess struct {
	command   *exec.Cmd
	requests  io.WriteCloser
	responses *json.Decoder
}

func (p *bfdProcess) startProcess() error {
	command := bfd.NewWorkerCommand(bfdWorkerName)
	requests, inputErr := command.StdinPipe()
	responses, outputErr := command.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	p.command, p.requests, p.responses = command, requests, json.NewDecoder(responses)
	return nil
}

// sendRequest returns once the process has applied request. An empty request starts no process.
func (p *bfdProcess) sendRequest(request bfdRequest) (err error) {
	if len(request) == 0 {
		return nil
	}
	if p.command == nil {
		err = p.startProcess()
	}
	if err == nil {
		err = json.NewEncoder(p.requests).Encode(request)
	}
	var errorText string
	if err == nil {
		err = p.responses.Decode(&errorText)
	}
	if errorText != "" {
		err = errors.New(errorText)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", bfdWorkerName, err)
	}
	return nil
}

// stopProcess returns once the process has exited.
func (p *bfdProcess) stopProcess() {
	if p.command != nil {
		_ = p.requests.Close()
		_ = p.command.Wait() // It fails if a supervisor has reaped the process.
	}
}
