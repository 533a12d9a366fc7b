package member

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"reflect"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/base/clock"
	"pathseal.example/pathseal/internal/base/retry"
	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/ca/rollover"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/node/reverse"
)

// routerRequest is what a state machine asks of its router's link.
type routerRequest struct {
	// delivery is the key to which the router must switch, or zero.
	delivery rollover.Material
	// stoppedSKIs lists revoked keys with which the router must stop signing.
	stoppedSKIs []model.SKI
	// suspectedSKIs is api.SigningKeyStop.SuspectedSKIs.
	suspectedSKIs []model.SKI
	// switchPending means that a rollover waits to switch, so it needs the router's current status.
	switchPending bool
	// needsRequest means that an external router must generate its next key.
	needsRequest bool
}

// routerLink is the goroutine that carries out the requests for one router, one call at a time.
type routerLink struct {
	settings ca.RouterConfig
	requests *latestValue[routerRequest]
	cancel   context.CancelFunc
	// enrolledAddress, unless empty, replaces settings.Address if the first call fails, until the router answers at the latter.
	// If its last call succeeded, it does so again after a later failure.
	enrolledAddress string
	// usesEnrolledAddress describes the last successful call. It requires member.mutex.
	usesEnrolledAddress bool
}

// routerClient uses the key API of a Pathseal router.
type routerClient struct {
	// direct dials address, unless that is dialledAddress.
	direct, dialled *httpapi.Client
	address         string
	// status is the result of the last call, or nil if it failed.
	status *api.SigningKeyStatus
}

// routerBufferBytes holds a poll's headers. A hosting process has thousands of these connections.
const routerBufferBytes = 512

func newRouterClient(n *ca.Node, connections *reverse.Registry, settings ca.RouterConfig) *routerClient {
	expected := identity.Identity{ASN: n.Settings.ASN, Role: identity.RoleRouter, Name: settings.Name}
	client := httpapi.NewClient(n.Daemon.Credentials, func(server identity.Identity) bool { return server == expected })
	client.GetTime = n.Repository.EstimateTime
	client.GetTransport().ReadBufferSize, client.GetTransport().WriteBufferSize = routerBufferBytes, routerBufferBytes
	dialled := &httpapi.Client{
		HTTP:    &http.Client{Transport: connections.NewTransport(settings.Name), CheckRedirect: client.HTTP.CheckRedirect},
		GetTime: client.GetTime,
	}
	return &routerClient{direct: client, dialled: dialled, address: settings.Address}
}

func (c *routerClient) sendRequest(ctx context.Context, method, path string, input, output any) error {
	if c.address == dialledAddress {
		return c.dialled.Do(ctx, method, c.address+path, input, output)
	}
	return c.direct.Do(ctx, method, c.address+path, input, output)
}

func (c *routerClient) closeConnections() { c.direct.Close() }

// runRouterCalls polls a Pathseal router, and delivers and stops its keys, until ctx ends.
func (m *member) runRouterCalls(ctx context.Context, router *managedRouter, link *routerLink) {
	client := newRouterClient(m.Node, m.connections, link.settings)
	defer client.closeConnections()
	tunnel := &cacheTunnel{member: m, link: link}
	defer tunnel.clearAlarm()
	cycle := m.Settings.Cycle.Duration()
	backOff := retry.NewBackOff(computeMaxRetryDelay(cycle))
	callRouter := func(ctx context.Context, timeout time.Duration) (routerRequest, api.SigningKeyStatus, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		request := link.requests.loadValue()
		status, err := client.applyRequest(ctx, request, m.Lease.GetLease())
		if httpapi.GetStatus(err) == http.StatusForbidden { // The replica's certificate in the lease may have been revoked since.
			m.Lease.RequestUpdate()
		}
		return request, status, err
	}
	// fallbackContext ends, and with it any call to the enrolled address, once the router answers at the configured one.
	var fallbackContext context.Context
	// isEnrolledReachable means that the last completed call to the enrolled address succeeded.
	isEnrolledReachable := false
	// progressAt is the time of the last answer or new request.
	progressAt := time.Now()
	for isFirstCall := true; ctx.Err() == nil; isFirstCall = false {
		previous := client.status
		var request routerRequest
		var status api.SigningKeyStatus
		var err error
		timeout, hasFallback := computeCallTimeout(cycle), link.enrolledAddress != "" && (isFirstCall || isEnrolledReachable)
		if client.address == link.settings.Address {
			if hasFallback { // An emergency waits for the result of both calls.
				timeout = max(timeout/2, minCallTimeout)
			}
			request, status, err = callRouter(ctx, timeout)
		}
		if err != nil && hasFallback {
			client.address, client.status, previous = link.enrolledAddress, nil, nil
			fallbackContext = m.startRouterProbe(ctx, link.settings)
		}
		isFallback, addressContext := client.address != link.settings.Address, ctx
		if isFallback {
			addressContext = fallbackContext
			request, status, err = callRouter(fallbackContext, timeout)
			if fallbackContext.Err() != nil {
				client.address, client.status = link.settings.Address, nil
				continue
			}
			isEnrolledReachable = err == nil
		}
		if ctx.Err() != nil {
			return
		}
		client.status = nil
		if err == nil {
			client.status = &status
		}
		if err == nil && status.NeedsCacheTunnel {
			tunnel.start(ctx, *client)
		} else if err == nil {
			tunnel.clearAlarm()
		}
		if err != nil || request.switchPending || !reflect.DeepEqual(previous, client.status) {
			m.submitLinkResult(ctx, router, link, func(now time.Time) error {
				switch netErr, isNetErr := errors.AsType[net.Error](err); {
				case isNetErr && netErr.Timeout():
					router.machine.ObserveTimeout(now)
				case err != nil:
					router.machine.ObserveFailure(now)
				default:
					link.usesEnrolledAddress = isFallback
					router.machine.ObserveRouter(status, now)
				}
				return err
			})
		}
		delay := min(cycle/4, 10*time.Second)
		if err == nil {
			progressAt = time.Now()
		}
		if err != nil && m.IsHosted() { // Thousands of routers that stay down must not take the processors of other members.
			delay = max(backOff.NextBackOff(), min(delay, time.Since(progressAt)/2))
		} else if err != nil || !request.delivery.SKI.IsZero() {
			delay = backOff.NextBackOff()
		}
		if link.requests.waitForChange(addressContext, delay) {
			progressAt = time.Now()
			backOff.Reset()
		}
	}
}

const minCallTimeout = 2 * time.Second

func computeCallTimeout(cycle time.Duration) time.Duration {
	return min(max(cycle/2, minCallTimeout), 10*time.Second)
}

// startRouterProbe returns a child of ctx that ends once the router answers at settings.Address.
func (m *member) startRouterProbe(ctx context.Context, settings ca.RouterConfig) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	m.links.Go(func() {
		defer cancel()
		m.waitForRouter(ctx, settings)
	})
	return ctx
}

// waitForRouter returns once the router answers at settings.Address, or ctx ends.
func (m *member) waitForRouter(ctx context.Context, settings ca.RouterConfig) {
	client := newRouterClient(m.Node, m.connections, settings)
	defer client.closeConnections()
	cycle := m.Settings.Cycle.Duration()
	for clock.Sleep(ctx, computeMaxRetryDelay(cycle)) {
		callContext, cancel := context.WithTimeout(ctx, computeCallTimeout(cycle))
		err := client.sendRequest(callContext, http.MethodGet, api.PathSigningKey, nil, &api.SigningKeyStatus{})
		cancel()
		if err == nil {
			return
		}
	}
}

// submitLinkResult runs apply on the event loop, unless link has been replaced, and stores its error in the router's status.
func (m *member) submitLinkResult(ctx context.Context, router *managedRouter, link *routerLink, apply func(now time.Time) error) {
	_ = m.submitInput(ctx, func(now time.Time) {
		if router.link != link {
			return
		}
		router.lastError = ""
		if err := apply(now); err != nil {
			router.lastError = err.Error()
		}
	})
}

func containsAllSKIs(set, subset []model.SKI) bool {
	return !slices.ContainsFunc(subset, func(ski model.SKI) bool { return !slices.Contains(set, ski) })
}

// applyRequest returns the router's status after it has carried out request.
func (c *routerClient) applyRequest(ctx context.Context, request routerRequest, lease api.Lease) (status api.SigningKeyStatus, err error) {
	known := c.status
	// The router learns the lease before it is asked for its keys, so no superseded CA can deliver one after the answer.
	if c.status == nil || c.status.Lease != lease.LeaseID ||
		!containsAllSKIs(c.status.StoppedSKIs, request.stoppedSKIs) || !containsAllSKIs(c.status.SuspectedSKIs, request.suspectedSKIs) {
		stop := api.SigningKeyStop{Lease: lease, SKIs: request.stoppedSKIs, SuspectedSKIs: request.suspectedSKIs}
		known = &api.SigningKeyStatus{}
		if err := c.sendRequest(ctx, http.MethodPost, api.PathSigningKeyStop, stop, known); err != nil {
			return status, httpapi.ExplainMissingPath(err)
		}
	}
	if ski := request.delivery.SKI; ski.IsZero() || c.status != nil && c.status.DeliveredSKI == ski {
		err = c.sendRequest(ctx, http.MethodGet, api.PathSigningKey, nil, &status)
	} else {
		activation := api.KeyActivation{PrivateKey: request.delivery.PrivateKey, Lease: lease}
		activation.Predecessor = &api.KeyPredecessor{SKI: known.DeliveredSKI}
		err = c.sendRequest(ctx, http.MethodPost, api.PathSigningKey, activation, &status)
	}
	if err == nil && status.Lease.Compare(lease.LeaseID) > 0 {
		err = fmt.Errorf("this CA is superseded: the router has seen lease %d.%d", status.Lease.Epoch, status.Lease.Counter)
	}
	return status, err
}
