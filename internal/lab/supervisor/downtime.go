package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/durable"
)

const (
	heartbeatFileName = "heartbeat"
	heartbeatInterval = time.Second
	faultTypeCrash    = "crash"
)

// downtimeLog tells the audit, through the fault log, when a supervisor's nodes were not running.
// A supervisor that is killed or loses power cannot write that itself. So from convergence until
// an orderly stop it keeps replacing a heartbeat file, from which its successor dates the crash.
type downtimeLog struct {
	inventory     *inventory.Inventory
	template      inventory.FaultRecord
	heartbeatPath string

	mutex        sync.Mutex
	hasConverged bool
	// isRejoining is set while the host recovers from a crash that other hosts may have survived.
	// That period is not lab downtime, because the promises must hold on those hosts.
	isRejoining bool
}

func openDowntimeLog(m *inventory.Inventory, index int, nodeIDs []string) (*downtimeLog, error) {
	l := &downtimeLog{
		inventory: m, heartbeatPath: getFilePath(m, index, heartbeatFileName),
		template: inventory.FaultRecord{ID: fmt.Sprintf("supervisor-%d", index), Nodes: nodeIDs, External: true},
	}
	heartbeat, err := os.Stat(l.heartbeatPath)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	l.isRejoining = len(m.ListHosts()) > 1
	return l, l.appendRecord(faultTypeCrash, inventory.FaultStart, heartbeat.ModTime())
}

func (l *downtimeLog) appendRecord(faultType, phase string, instant time.Time) error {
	record := l.template
	record.Type = faultType
	record.Phase = phase
	record.Time = instant
	return l.inventory.AppendFault(record)
}

func (l *downtimeLog) recordStartup() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isRejoining {
		return nil
	}
	return l.startDowntime()
}

func (l *downtimeLog) recordConvergence() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	faultType := inventory.FaultTypeDown
	if l.isRejoining {
		faultType = faultTypeCrash
	}
	l.hasConverged, l.isRejoining = true, false
	return errors.Join(l.appendRecord(faultType, inventory.FaultEnd, time.Now()), l.writeHeartbeat())
}

func (l *downtimeLog) recordShutdown() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.startDowntime()
}

func (l *downtimeLog) startDowntime() error {
	l.hasConverged = false
	return errors.Join(l.appendRecord(inventory.FaultTypeDown, inventory.FaultStart, time.Now()), os.RemoveAll(l.heartbeatPath))
}

func (l *downtimeLog) writeHeartbeat() error {
	if !l.hasConverged {
		return nil
	}
	return durable.WriteFile(l.heartbeatPath, nil, 0o644)
}

// writeHeartbeats runs until ctx ends.
func (l *downtimeLog) writeHeartbeats(ctx context.Context) {
	for {
		select {
		case <-time.After(heartbeatInterval):
		case <-ctx.Done():
			return
		}
		l.mutex.Lock()
		if err := l.writeHeartbeat(); err != nil {
			slog.Error("heartbeat not written", "error", err)
		}
		l.mutex.Unlock()
	}
}
