package router

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/base/notify"
	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/router/fib"
	"pathseal.example/pathseal/internal/router/ingress"
	"pathseal.example/pathseal/internal/router/rib"
	"pathseal.example/pathseal/internal/router/transition"
)

// errLinkDown is a NOTIFICATION, so that graceful restart does not retain the session's routes.
var errLinkDown = &bgp.Notification{Code: bgp.CodeCease, Reason: "the link to the peer is down"}

// kernel connects the router to the kernel's links and, with kernel_table, to its routes.
type kernel struct {
	// monitor is nil if the kernel does not permit netlink, and writer is nil without kernel_table.
	monitor *fib.Monitor
	writer  *fib.Writer
	// isForwardingPreserved means that the previous process's forwarding state has survived (RFC 4724 section 4.1).
	isForwardingPreserved bool
}

// openKernel is called before the table has routes.
func (r *router) openKernel() (err error) {
	// An empty data directory does not rule out a restart.
	r.kernel.isForwardingPreserved = r.restarted || !r.hasRunBefore
	if r.kernel.isForwardingPreserved && r.config.KernelTable != 0 {
		if r.kernel.isForwardingPreserved, err = fib.HasOwnRoutes(r.config.KernelTable); err != nil {
			return fmt.Errorf("kernel_table: %w", err)
		}
		r.restarted = r.restarted || r.kernel.isForwardingPreserved
	}
	r.kernel.monitor, err = fib.OpenMonitor(r.config.KernelTable)
	switch {
	case err != nil && r.config.KernelTable != 0:
		return fmt.Errorf("kernel_table: %w", err)
	case err != nil:
		r.logger.Warn("a link failure will end sessions only after hold_time", "error", err)
	case r.config.KernelTable != 0:
		r.table.Update(transition.CauseLocal, func(tx *rib.Tx) {
			r.kernel.writer = fib.NewWriter(r.table, tx, r.kernel.monitor, r.logger)
			if r.config.MaxPaths > 1 {
				r.kernel.writer.EnableMultipath(tx, int(r.config.MaxPaths))
			}
		})
	}
	return nil
}

func (r *router) followKernel(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	if r.kernel.writer != nil {
		cleanup := make(chan struct{})
		group.Go(func() error { return r.kernel.writer.Run(ctx, r.advertising, cleanup) })
		group.Go(func() error {
			if r.waitForKernelCleanup(ctx) {
				close(cleanup)
			}
			return nil
		})
	}
	var closing sync.WaitGroup
	defer closing.Wait()
	networkChanged := make(chan struct{}, 1)
	group.Go(func() error {
		r.followAddresses(ctx, networkChanged)
		return nil
	})
	onChange := func(downInterfaces []uint32) {
		notify.Send(networkChanged)
		if r.kernel.writer != nil {
			r.kernel.writer.OnNetworkChange()
		}
		if len(downInterfaces) > 0 {
			for _, p := range r.peers.listPeers() {
				closing.Go(func() { p.failIfAttached(downInterfaces) })
			}
		}
	}
	if r.kernel.monitor != nil {
		group.Go(func() error { return r.kernel.monitor.Run(ctx, r.logger, onChange) })
	}
	<-ctx.Done()
	return group.Wait()
}

// failIfAttached ends the session, or its graceful restart, if the peer is on the link of one of the interfaces.
func (p *peer) failIfAttached(interfaces []uint32) {
	connector := p.connector.Load()
	if connector != nil && !p.config.Multihop && slices.Contains(interfaces, p.interfaceIndex.Load()) {
		connector.ReportPathFailure(errLinkDown)
	}
}

// moveTrafficToBackups is called when the session has ended, before its routes are withdrawn.
func (l *link) moveTrafficToBackups() {
	if writer := l.peer.router.kernel.writer; writer != nil && !ingress.AllowsRetention(l.session) {
		writer.OnSourceLost(l.peer.receiver.Source())
	}
}
