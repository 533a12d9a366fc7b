package supervisor

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/usage"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	pathCPUTimes = "/v1/lab/cpu-times"
	pathObserver = "/v1/lab/observer"
	// observerMarker starts the part of a router's configuration that SetObserver replaces.
	observerMarker = "\n# The peer below belongs to a running benchmark.\n"
)

// CPUTimes is a sample of the processes of one supervisor, by node ID, at Time on their host.
type CPUTimes struct {
	Time      time.Time                 `json:"time"`
	Processes map[string]ProcessCPUTime `json:"processes"`
	CoreCount int                       `json:"core_count"`
}

// ProcessCPUTime is the user plus system time of one process.
type ProcessCPUTime struct {
	PID     int           `json:"pid"`
	CPUTime time.Duration `json:"cpu_time"`
}

// Observer is a passive customer of a router that is sent only the prefixes within Block.
type Observer struct {
	Address string       `json:"address"`
	ASN     uint32       `json:"asn"`
	Block   netip.Prefix `json:"block"`
}

// ReadCPUTimes samples the nodes of the supervisor at index. Unlike GetStatus it costs them no CPU time.
func (c *Client) ReadCPUTimes(ctx context.Context, index int) (times CPUTimes, err error) {
	err = c.sendRequest(ctx, index, pathCPUTimes, operation{}, &times)
	return times, err
}

// SetObserver replaces the observer in the configuration of router and reloads it. A nil observer removes it.
func (c *Client) SetObserver(ctx context.Context, router *inventory.Node, observer *Observer) error {
	if err := c.sendRequest(ctx, router.SupervisorIndex, pathObserver, operation{Nodes: []string{router.ID}, Observer: observer}, nil); err != nil {
		return err
	}
	return c.inventory.Post(ctx, router, api.PathReload, nil, nil)
}

func (s *supervisor) readCPUTimes(*http.Request, operation) (CPUTimes, error) {
	times := CPUTimes{Time: time.Now(), Processes: map[string]ProcessCPUTime{}, CoreCount: runtime.GOMAXPROCS(0)}
	for _, node := range s.nodes {
		pid := s.processes.getProcess(node.ID).pid
		if cpuTime, err := usage.ReadCPUTime(pid); pid != 0 && err == nil {
			times.Processes[node.ID] = ProcessCPUTime{pid, cpuTime}
		}
	}
	return times, nil
}

func (s *supervisor) writeObserver(node *inventory.Node, o operation) error {
	path := s.inventory.ResolvePath(node.ConfigFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	text, _, _ = bytes.Cut(text, []byte(observerMarker))
	if o.Observer != nil {
		peerTable, err := toml.Marshal(map[string][]map[string]any{"peer": {{
			"name": "observer", "address": o.Observer.Address, "asn": o.Observer.ASN, "role": "customer", "passive": true,
			"export_allow": []string{fmt.Sprintf("%s le %d", o.Observer.Block, o.Observer.Block.Addr().BitLen())},
		}}})
		if err != nil {
			return err
		}
		text = slices.Concat(text, []byte(observerMarker), peerTable)
	}
	return durable.WriteFile(path, text, 0o640)
}
