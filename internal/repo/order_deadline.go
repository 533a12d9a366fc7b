package repo

import (
	"context"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/revocation"
)

const (
	// alarmOrderOverdue (critical) means that the leader cannot commit the revocations at the deadline of a federation-wide emergency. It
	// retries. Action: Run `key revoke --as-federation`, which needs no leader.
	alarmOrderOverdue = "order_overdue"
	// maxOrderCheckInterval bounds how long a key stays valid that is published after the deadline of its order.
	maxOrderCheckInterval = time.Second
)

// isOrderCurrent reports whether a certificate that order covers can still be valid at now.
func isOrderCurrent(order *ledger.Order, now time.Time) bool {
	return now.Sub(order.Request.At) < revocation.CertificateLifetime+ledger.MaxClockLead
}

func isOrderOverdue(order *ledger.Order, now time.Time) bool {
	return !order.Deadline.After(now) && isOrderCurrent(order, now)
}

// orderCheck holds all that the result of buildOverdueCommand depends on.
type orderCheck struct {
	ledgerPosition uint64
	overdueCount   int
}

// enforceOrders has the leader revoke the keys that an order has left at its deadline, until ctx ends. The order
// is the federation's signed decision, so that needs no CA. The revocations stay out of the federation's log, which every CA copies.
func (r *replica) enforceOrders(ctx context.Context) error {
	var passed orderCheck
	for delay := time.Duration(0); clock.Sleep(ctx, delay); {
		view, now := r.view.Load(), r.clock.GetTime()
		delay = min(r.cycle.PollInterval(), maxOrderCheckInterval)
		check := orderCheck{ledgerPosition: view.state.Ledger.GetPosition()}
		for _, order := range view.state.Ledger.ListOrders() {
			if order.Deadline.After(now) {
				delay = min(delay, order.Deadline.Sub(now))
			} else if isOrderOverdue(&order, now) {
				check.overdueCount++
			}
		}
		var err error
		if view.leaderID == r.id && check.overdueCount > 0 && check != passed {
			if err = r.revokeOverdueKeys(ctx); err == nil {
				passed = check
			}
		}
		r.process.Alarms.Set(err != nil, alarmOrderOverdue, daemon.SeverityCritical,
			fmt.Sprintf("the deadline of a federation-wide emergency has passed, and its remaining keys are not revoked: %v", err))
	}
	return nil
}

func (r *replica) revokeOverdueKeys(ctx context.Context) error {
	for r.view.Load().state.buildOverdueCommand(r.clock.GetTime()) != nil {
		_, err := r.commitCommand(ctx, func(current *state) (*command, error) { return current.buildOverdueCommand(r.clock.GetTime()), nil })
		if err != nil {
			return err
		}
		r.process.Logger.Info("overdue router keys revoked")
	}
	return nil
}

// buildOverdueCommand revokes up to api.MaxLedgerAppendCount keys of orders whose deadline has passed. It returns nil if there is none.
func (s *state) buildOverdueCommand(now time.Time) *command {
	var entries []ledger.Entry
	for _, order := range s.Ledger.ListPendingOrders(0, func(order *ledger.Order) bool { return isOrderOverdue(order, now) }) {
		for _, key := range order.Keys[:min(len(order.Keys), api.MaxLedgerAppendCount-len(entries))] {
			entries = append(entries, order.DescribeRevocation(&key))
		}
	}
	admitted, _ := s.admitEntries(ledger.Writer{Identity: ledger.WriterRepository, IsCA: true}, now, entries...)
	if admitted == nil {
		return nil
	}
	return &command{Lease: s.getPublisher(0).Lease.ID, Ledger: admitted}
}

// addLateCertification records when a new key was certified if that precedes an order, which then covers it.
// The key's age is the difference of two times on its CA's clock, so that clock may be wrong.
func (o *observer) addLateCertification(member uint32, certificate *routerCertificate, point pointVersion) {
	if _, isKnown := o.current.Ledger.GetKey(member, certificate.SKI); isKnown || o.superseded != nil {
		return
	}
	latestIssueTime := certificate.validity.NotAfter.Add(time.Second - model.RouterCertificateLifetime) // It has only whole seconds.
	age := point.instances[0].Manifest.SigningTime.Sub(latestIssueTime)
	certifiedAt := o.now.Add(-age).Round(0).UTC()
	isCovering := func(order ledger.Order) bool {
		return order.IncludesMember(member) && certifiedAt.Before(order.Request.At)
	}
	if age > 0 && slices.ContainsFunc(o.current.Ledger.ListOrders(), isCovering) {
		o.addEntry(ledger.Entry{
			Kind: ledger.KindKeyCertified, Member: member, Router: o.findRouterName(member, certificate.serial), SKI: certificate.SKI,
			ExpiresAt: certificate.validity.NotAfter, OccurredAt: certifiedAt,
		})
	}
}
