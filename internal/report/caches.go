package report

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	maxCachesPerNetwork = 64
	maxCachesPerRouter  = 4
	// maxStandardClientCount bounds the standard RTR sessions that one cache lists.
	maxStandardClientCount = 8192
)

// cacheRecord is the latest heartbeat of one cache.
type cacheRecord struct {
	lastContactAt time.Time
	// hasPush means that the cache receives probes at once.
	hasPush bool
	// address is the `host:port` of its TLS listener, or empty.
	address string
	// sessionCounts holds the number of standard RTR sessions from each address.
	sessionCounts map[netip.Addr]int
	// routers holds those whose reports it has forwarded. assignment is derived from them, or nil.
	routers    map[*routerRecord]struct{}
	assignment *assignment
}

// ExternalRouter is a router that its CA expects to have a standard RTR session at a cache.
type ExternalRouter struct {
	Name string `json:"name"`
	// Address, if valid, is the source address of that session.
	Address netip.Addr `json:"address,omitzero"`
}

// recordHeartbeat returns the record of the cache that has sent request. A further cache replaces
// the network's least recent one.
func (a *Aggregator) recordHeartbeat(cache identity.Identity, request *cacheRequest, now time.Time) *cacheRecord {
	if a.caches[cache.ASN] == nil {
		a.caches[cache.ASN] = map[string]*cacheRecord{}
	}
	caches := a.caches[cache.ASN]
	if caches[cache.Name] == nil {
		if len(caches) == maxCachesPerNetwork {
			delete(caches, slices.MinFunc(slices.Collect(maps.Keys(caches)), func(x, y string) int {
				return caches[x].lastContactAt.Compare(caches[y].lastContactAt)
			}))
		}
		caches[cache.Name] = &cacheRecord{routers: map[*routerRecord]struct{}{}}
	}
	record := caches[cache.Name]
	record.lastContactAt, record.hasPush, record.address = now, request.HasPush, request.Address
	record.sessionCounts = make(map[netip.Addr]int, len(request.StandardClients))
	for _, address := range request.StandardClients {
		record.sessionCounts[address.WithZone("")]++
	}
	return record
}

// setExternalRouters drops the zones of the addresses. A zone is a text of any length, and other members store the addresses.
func (a *Aggregator) setExternalRouters(asn uint32, routers []ExternalRouter) {
	stored := make([]ExternalRouter, len(routers))
	for index, router := range routers {
		stored[index] = ExternalRouter{router.Name, router.Address.WithZone("")}
	}
	a.externalRouters[asn] = stored
}

func (r *routerRecord) addCache(cache *cacheRecord) {
	if _, isKnown := cache.routers[r]; !isKnown {
		cache.routers[r], cache.assignment = struct{}{}, nil
	}
	if !slices.Contains(r.caches, cache) {
		r.caches = append(r.caches[max(len(r.caches)-maxCachesPerRouter+1, 0):], cache)
	}
}

// cacheSession is a cache's session with a router.
type cacheSession struct {
	cache *cacheRecord
	// sequence is that of the last report that the cache has forwarded. isCurrent means that it did so since the latest one arrived.
	sequence  uint64
	isCurrent bool
}

// expireCacheSessions follows a new report. A cache may forward a heartbeat as late as the next one, so its session
// outlasts one report. It expires with the second, so that a failed cache does not make a killed router look connected.
func (r *routerRecord) expireCacheSessions(isSameProcess bool) {
	r.cacheSessions = slices.DeleteFunc(r.cacheSessions, func(entry cacheSession) bool { return !isSameProcess || !entry.isCurrent })
	for index := range r.cacheSessions {
		r.cacheSessions[index].isCurrent = false
	}
	r.isDisconnected = false
}

// setConnection records whether the session on which cache received report has ended.
func (a *Aggregator) setConnection(record *routerRecord, cache *cacheRecord, report *api.RouterReport, isDisconnected bool) {
	index := slices.IndexFunc(record.cacheSessions, func(entry cacheSession) bool { return entry.cache == cache })
	if report.Incarnation != record.report.Incarnation || index >= 0 && report.Sequence < record.cacheSessions[index].sequence {
		return
	}
	if index >= 0 {
		record.cacheSessions = slices.Delete(record.cacheSessions, index, index+1)
	}
	if !isDisconnected && len(record.cacheSessions) < maxCachesPerNetwork {
		record.cacheSessions = append(record.cacheSessions, cacheSession{cache, report.Sequence, true})
	}
	if isDisconnected = len(record.cacheSessions) == 0; isDisconnected != record.isDisconnected {
		record.isDisconnected, a.isTopologyOutdated = isDisconnected, true
	}
}

// countLiveCaches counts the caches that have forwarded reports of the router and still send heartbeats.
// Its timeout is shorter than that of a router, whose last report may precede its cache's last heartbeat.
func (a *Aggregator) countLiveCaches(record *routerRecord, now time.Time) (count int) {
	for _, cache := range record.caches {
		if now.Sub(cache.lastContactAt) <= (missedHeartbeatCount-1)*a.cycle.PollInterval() {
			count++
		}
	}
	return count
}

// listDisconnected returns the external routers of network asn for which no cache lists a session.
// Those without an address cannot be told apart, so all of them are returned if there are too few sessions.
func (a *Aggregator) listDisconnected(asn uint32, now time.Time) (disconnected []api.BlockingRouter) {
	routers := a.externalRouters[asn]
	if len(routers) == 0 {
		return nil
	}
	ownCaches, backupCaches := a.listLiveCaches(asn, now), a.listLiveCaches(identity.FederationASN, now)
	var unaddressed []string
	assignedCounts := map[netip.Addr]int{}
	for _, router := range routers {
		if address := router.Address; !address.IsValid() {
			unaddressed = append(unaddressed, router.Name)
		} else if countSessions(ownCaches, address)+countSessions(backupCaches, address) == assignedCounts[address] {
			reason := "no cache reports an RTR session from " + address.String()
			disconnected = append(disconnected, newBlockingRouter(routerID{asn, router.Name}, api.CauseNoRTRSession, reason))
		} else {
			assignedCounts[address]++
		}
	}
	if !hasSpareSessions(ownCaches, assignedCounts, len(unaddressed)) {
		for _, name := range unaddressed {
			reason := "the network's caches report fewer RTR sessions than it has external routers"
			disconnected = append(disconnected, newBlockingRouter(routerID{asn, name}, api.CauseNoRTRSession, reason))
		}
	}
	return disconnected
}

func (a *Aggregator) listLiveCaches(asn uint32, now time.Time) (caches []*cacheRecord) {
	for _, cache := range a.caches[asn] {
		if !a.isHeartbeatOverdue(now.Sub(cache.lastContactAt)) {
			caches = append(caches, cache)
		}
	}
	return caches
}

// countSessions returns the most standard sessions from address at one of caches.
func countSessions(caches []*cacheRecord, address netip.Addr) (count int) {
	for _, cache := range caches {
		count = max(count, cache.sessionCounts[address])
	}
	return count
}

// hasSpareSessions reports whether caches have requiredCount sessions beyond assignedCounts, and adds them to it.
// It stops at that count, so its work depends on the number of routers and not on that of the sessions.
func hasSpareSessions(caches []*cacheRecord, assignedCounts map[netip.Addr]int, requiredCount int) bool {
	for _, cache := range caches {
		for address, count := range cache.sessionCounts {
			if requiredCount <= 0 {
				return true
			}
			if spareCount := count - assignedCounts[address]; spareCount > 0 {
				assignedCounts[address] = count
				requiredCount -= spareCount
			}
		}
	}
	return requiredCount <= 0
}

// addDisconnected takes the result of listAllDisconnected. An external router can be only in an island of unknown extent.
func addDisconnected(evidence *api.GateEvidence, disconnected []api.BlockingRouter) {
	if evidence.NonReportingCount > 0 {
		evidence.Disconnected, evidence.DisconnectedCount = disconnected[:min(len(disconnected), maxNamedBlockingRouters)], len(disconnected)
	}
}

// listAllDisconnected is listDisconnected for the federation. It includes the routers that cannot
// report and whose CA has not said whether they are external.
func (a *Aggregator) listAllDisconnected(now time.Time) (disconnected []api.BlockingRouter) {
	for index, id := range a.nonReporting {
		if _, isDeclared := a.externalRouters[id.asn]; !isDeclared {
			reason := "its RTR session is unknown: its CA is down"
			disconnected = append(disconnected, newBlockingRouter(id, api.CauseNoRTRSession, reason))
		} else if index == 0 || a.nonReporting[index-1].asn != id.asn {
			disconnected = append(disconnected, a.listDisconnected(id.asn, now)...)
		}
	}
	return slices.DeleteFunc(disconnected, func(router api.BlockingRouter) bool {
		return now.Before(a.exemptions[api.ComputeReporterID(router.ASN, router.Router)])
	})
}
