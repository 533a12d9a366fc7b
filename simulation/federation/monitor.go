package federation

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	keymodel "pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/simulation/scenario"
)

const (
	samplesPerCycle = 4
	keyLifetime     = 30 * 24 * time.Hour
	stateFresh      = "fresh"
)

// sample is what one router showed.
type sample struct {
	status api.RouterStatus
	// bestRoutes holds the best route to the first prefix of each network, by ASN.
	bestRoutes map[uint32]api.Route
}

// monitorRouters compares the routers with the model for the rest of the run.
func (f *federation) monitorRouters() {
	for range time.Tick(f.cycle / samplesPerCycle) {
		if f.tracksHolders() {
			f.propagateWrites()
			f.checkRegisters(false)
		}
		f.checkRouters()
	}
}

func (f *federation) checkRouters() {
	startedAt, samples := time.Now(), map[string]*sample{}
	var group sync.WaitGroup
	for _, description := range f.lab.Nodes {
		n := f.nodes[description.ID]
		if n.isRunning() && n.HasAuditedStatus() && n.ID != scenario.StandbyAnchorID {
			group.Go(func() { f.recordStatus(n) })
		}
		if n.Role == identity.RoleRouter {
			group.Go(func() { samples[n.Name] = f.sampleRouter(n, startedAt) })
		}
	}
	group.Wait()
	if f.scenario.Profile == scenario.ProfileUnrestricted {
		for _, router := range f.listNodes(identity.RoleRouter) {
			for _, network := range f.lab.Networks {
				f.checkForwardingPath(router.Name, network.ASN, samples, startedAt)
			}
		}
		f.checkAvailability()
	}
}

// checkAvailability requires service from the repository while all replicas but one run, unless a step does more than stop them.
// Once fewer than a majority of them have served since their start, the cold start needs all.
func (f *federation) checkAvailability() {
	runningCount, servedCount, isServing := 0, 0, false
	for _, replica := range f.listNodes(identity.RoleRepo) {
		var status api.RepoStatus
		if process := replica.process; f.fetchJSON(replica, api.PathRepoStatus, &status) == nil {
			runningCount, isServing = runningCount+1, isServing || status.Reason == ""
			if status.Reason == "" {
				replica.servedProcess = process
			}
			if replica.servedProcess == process {
				servedCount++
			}
		}
	}
	if isServing || runningCount < scenario.ReplicaCount-1 || runningCount < scenario.ReplicaCount && servedCount < replicaMajority ||
		f.model.servedAt.IsZero() {
		f.model.servedAt = time.Now()
	} else if time.Since(f.model.servedAt) > 2*f.cycle && !f.scenario.HasStep(func(step scenario.Step) bool {
		return step.Action == scenario.ActionRecover || step.CountReplicas() > 0 && (step.Disk+step.Scope != "" || step.OffsetSeconds != 0)
	}) {
		f.addFinding("repository_unavailable", "%d replicas have run for two cycles, and none serves", runningCount)
	}
}

// recordStatus gives the audit and the model what n shows its operator.
func (f *federation) recordStatus(n *node) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	status, err := f.lab.FetchStatus(ctx, n.Node)
	status.RevokedKeys = slices.DeleteFunc(status.RevokedKeys, func(id keymodel.KeyID) bool {
		isKnown := !f.model.revocations[id.SKI].IsZero()
		if revocation := f.model.addRevocation(n.ASN, id.SKI); n.isStableSince(status.Start) {
			n.writes.addWrite(revocation)
		}
		return isKnown
	})
	if err == nil && (status.ViewState != "" || len(status.RevokedKeys) > 0) {
		if err := f.lab.AppendStatus(status); err != nil {
			f.addFinding("simulator_error", "%v", err)
		}
	}
}

// sampleRouter returns nil if router does not answer.
func (f *federation) sampleRouter(router *node, startedAt time.Time) *sample {
	s := &sample{bestRoutes: map[uint32]api.Route{}}
	if f.fetchJSON(router, api.PathRouterStatus, &s.status) != nil {
		return nil
	}
	f.checkKeyAge(router, s.status.SigningSKI)
	view := s.status.View
	if f.tracksHolders() && f.fetchJSON(router, api.PathView, &view) != nil { // Only this path lists the caches.
		return nil
	}
	f.checkRevokedKeys(router, view, startedAt)
	for _, network := range f.lab.Networks {
		var detail api.RouteDetail
		if f.scenario.Profile == scenario.ProfileUnrestricted {
			_ = f.fetchJSON(router, api.PathRoutes+"?prefix="+getPrefix(network.ASN, 0).String(), &detail) // There is no route then.
		}
		for _, route := range detail.Routes {
			if route.Best {
				s.bestRoutes[network.ASN] = route
			}
		}
	}
	return s
}

func (f *federation) checkKeyAge(router *node, ski keymodel.SKI) {
	uses := f.model.signingKeys[router]
	if ski.IsZero() {
		return
	} else if index := slices.IndexFunc(uses, func(use keyUse) bool { return use.ski == ski }); index < 0 {
		f.model.signingKeys[router] = append(uses, keyUse{ski, time.Now()})
		if len(uses) > 0 && !f.mayReplaceKey(router) {
			f.addFinding("key_replaced_unasked", "%s went from key %s to %s without a command", router.Name, uses[0].ski, ski)
		}
	} else if age := time.Since(uses[index].startedAt); age > keyLifetime {
		f.addFinding("key_overdue", "%s has signed with %s for %v", router.Name, ski, age)
	}
}

// mayReplaceKey reports whether the schedule, a command or the loss of its disk can give router a new key.
func (f *federation) mayReplaceKey(router *node) bool {
	return f.scenario.MinDuration > 0 || f.scenario.HasStep(func(step scenario.Step) bool {
		return step.Router == router.Name && slices.Contains(scenario.KeyActions, step.Action) || step.Action == scenario.ActionOrder ||
			step.Disk != "" && slices.Contains(step.Nodes, router.ID)
	})
}

// holdsKey reports whether the view of router holds ski.
func (f *federation) holdsKey(router *node, ski keymodel.SKI) (isHeld bool, err error) {
	var usage api.KeyUsage
	err = f.fetchJSON(router, api.PathKeyUsage+"?ski="+ski.String(), &usage)
	return len(usage.ASNs) > 0, err
}

// checkRevokedKeys requires that a view that was fresh at startedAt lacks each overdue key, and that no view of router has a key
// whose record is on its disk.
func (f *federation) checkRevokedKeys(router *node, view api.ViewStatus, startedAt time.Time) {
	process, isFresh := router.process, view.State == stateFresh
	for _, ski := range slices.SortedFunc(maps.Keys(f.model.revocations), func(a, b keymodel.SKI) int { return bytes.Compare(a[:], b[:]) }) {
		revocation, isOverdue := f.model.revocationWrites[ski], f.model.isOverdue(ski, startedAt)
		isPurged := isFresh && isOverdue &&
			(!f.tracksHolders() || f.model.stored.hasWrite(revocation) && startedAt.Sub(f.model.stored[revocation]) > 2*f.cycle)
		hasRecord := router.writes.hasWrite(revocation)
		canReadRecord := f.tracksHolders() && f.hasRecordFromCache(router, view, revocation)
		if !isPurged && !hasRecord && !canReadRecord {
			continue
		}
		switch isHeld, err := f.holdsKey(router, ski); {
		case err != nil || router.process != process:
		case isHeld && isPurged:
			f.addFinding("revoked_key_valid", "the fresh view of %s holds %s, revoked at %v",
				router.Name, ski, f.model.revocations[ski].Sub(f.startedAt))
		case isHeld && hasRecord:
			f.addFinding("revoked_key_accepted_again", "%s has had the record of %s since %v, and its %s view holds that key",
				router.Name, ski, router.writes[revocation].Sub(f.startedAt), view.State)
		case !hasRecord && canReadRecord && (isOverdue || isFresh && !isHeld): // Until then a retired key may stay.
			router.writes.addWrite(revocation)
			f.result.RecordCount++
		}
	}
}

// checkForwardingPath follows the best routes from a router with a fresh view. None may be under an overdue key,
// even if a later hop has removed the signatures.
func (f *federation) checkForwardingPath(origin string, asn uint32, samples map[string]*sample, startedAt time.Time) {
	if samples[origin] == nil || samples[origin].status.View.State != stateFresh {
		return
	}
	var path []string
	for name := origin; samples[name] != nil && !slices.Contains(path, name); name = samples[name].bestRoutes[asn].Peer {
		path = append(path, name)
		route, hasRoute := samples[name].bestRoutes[asn]
		if ski := samples[name].status.SigningSKI; hasRoute && len(path) == 2 && samples[name].status.ASN != samples[origin].status.ASN &&
			f.model.isOverdue(ski, startedAt) && route.State != "unsigned" {
			f.addFinding("revoked_signer_used", "%s uses a route of %s, which signs with the revoked key %s", origin, name, ski)
		}
		for _, hop := range route.Hops {
			if f.model.isOverdue(hop.SKI, startedAt) && route.State != "unsigned" {
				f.addFinding("revoked_route_used", "the path %v to AS%d ends in a %s route under the revoked key %s of AS%d",
					path, asn, route.State, hop.SKI, hop.ASN)
			}
		}
	}
}
