package ca

import (
	"context"
	"time"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

// routerOrder is what a state machine asks of its router's link.
type routerOrder struct {
	// ski and privateKey are the key to deliver, or zero.
	ski        model.SKI
	privateKey string
	// switchPending means that a rollover waits to switch, so it needs the router's current status.
	switchPending bool
}

// routerLink polls one router's key status and delivers keys to it, one call at a time.
type routerLink struct {
	settings RouterConfig
	cycle    time.Duration
	client   *httpapi.Client
	orders   *mailbox[routerOrder]
	cancel   context.CancelFunc
}

func newRouterLink(settings RouterConfig, cycle time.Duration, credentials *identity.Credentials) *routerLink {
	expected := identity.Identity{ASN: credentials.Identity().ASN, Role: identity.RoleRouter, Name: settings.Name}
	return &routerLink{
		settings: settings,
		cycle:    cycle,
		client:   httpapi.NewClient(credentials, func(server identity.Identity) bool { return server == expected }),
		orders:   newMailbox[routerOrder](),
	}
}

// runCalls calls the router until ctx ends and passes each result to observe.
func (l *routerLink) runCalls(ctx context.Context, observe func(api.SigningKeyStatus, error)) {
	defer l.client.Close()
	var previous api.SigningKeyStatus
	var backoff time.Duration
	reachable := false
	for {
		order := l.orders.loadValue()
		status, err := l.callRouter(ctx, order, previous.DeliveredSKI)
		if ctx.Err() != nil {
			return
		}
		unchanged := reachable && status.DeliveredSKI == previous.DeliveredSKI && status.SigningSKI == previous.SigningSKI
		if err != nil || !unchanged || order.switchPending {
			observe(status, err)
		}
		previous, reachable = status, err == nil
		delay := min(l.cycle/4, 10*time.Second)
		if err != nil || !order.ski.IsZero() {
			backoff = increaseBackoff(backoff, l.cycle)
			delay = backoff
		}
		if l.orders.waitForChange(ctx, delay) {
			backoff = 0
		}
	}
}

func (l *routerLink) callRouter(ctx context.Context, order routerOrder, deliveredSKI model.SKI) (status api.SigningKeyStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, min(max(l.cycle/2, 2*time.Second), 10*time.Second))
	defer cancel()
	url := l.settings.Address + api.PathSigningKey
	if order.ski.IsZero() || order.ski == deliveredSKI {
		err = l.client.Get(ctx, url, &status)
	} else {
		err = l.client.Post(ctx, url, api.KeyActivation{PrivateKey: []byte(order.privateKey)}, &status)
	}
	return status, err
}
