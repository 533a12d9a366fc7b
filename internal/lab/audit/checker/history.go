package checker

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

// Evidence is what the lab and the CAs have recorded on one host.
type Evidence struct {
	// Time precedes the reading of the files. Later transition records belong to the next audit.
	Time      time.Time
	Faults    []inventory.FaultRecord
	Requests  []inventory.RequestRecord
	Statuses  []inventory.StatusRecord
	KeyEvents []api.KeyEvent
	// Orders is from the ledger, and is set for only one host.
	Orders []ledger.Order
	// Since, unless it is zero, limits the verdict to what happened from then on. It is set for only one host.
	Since time.Time
	// ManifestLifetimes holds the setting of each CA, by ASN.
	ManifestLifetimes map[uint32]time.Duration
}

// History is the inputs of a lab and the life of its keys. Nothing in it comes from a
// router's transition log. It is immutable.
type History struct {
	*Fabric
	*prefixClasses
	requestIndex

	keys      map[model.KeyID]*key
	keysByASN map[uint32][]*key
	// published and revoked hold the keys with an acknowledged change, in the order of its position.
	published, revoked []*key
	// orders is sorted by deadline, and so is overdueKeys, the keys that they had left then.
	orders             []*ledger.Order
	overdueKeys        []*key
	acknowledgements   []acknowledgement
	rollovers          []*rollover
	rolloversByRouter  map[string][]*rollover
	scheduledRollovers Intervals
	// externalASNs holds, by order ID, the networks of the routers that the order covers and that are not the lab's.
	externalASNs map[string][]uint32

	faults []*fault
	// faultsByNode holds those that include each node ID.
	faultsByNode map[string][]*fault
	forgeries    map[netip.Prefix][]*fault
	// cutOffPeriods holds when faults kept each signing router from a repository quorum, with the time to recover.
	cutOffPeriods map[*inventory.Node]Intervals
	// signingOutages is the result of findSigningOutages.
	signingOutages map[asnPair]Intervals
	// caOutages and manifestLifetimes are keyed by ASN.
	caOutages         map[uint32]Intervals
	manifestLifetimes map[uint32]time.Duration
	// labDown holds the periods in which the lab was stopped or converging. unaudited adds those of its setup.
	labDown, unaudited Intervals
	// since is Evidence.Since. Earlier records still build the state that later ones are checked against.
	since time.Time
	// statuses is keyed by node ID and sorted by time.
	statuses map[string][]inventory.StatusRecord
}

// NewHistory combines the evidence of all hosts.
func NewHistory(fabric *Fabric, origins *Origins, evidence []*Evidence) *History {
	h := &History{
		Fabric: fabric, prefixClasses: newPrefixClasses(origins, listNamedPrefixes(evidence)),
		requestIndex: requestIndex{
			originations: map[originationKey]Intervals{}, commands: map[*inventory.Node]Intervals{},
			rolloverRequests: map[string][]*inventory.RequestRecord{}, requestedRevocations: map[model.SKI]bool{},
		},
		keys: map[model.KeyID]*key{}, keysByASN: map[uint32][]*key{}, rolloversByRouter: map[string][]*rollover{},
		forgeries: map[netip.Prefix][]*fault{}, statuses: map[string][]inventory.StatusRecord{}, manifestLifetimes: map[uint32]time.Duration{},
		externalASNs: map[string][]uint32{},
	}
	var events []api.KeyEvent
	for _, host := range evidence {
		events = append(events, host.KeyEvents...)
		h.since = cmp.Or(h.since, host.Since)
		maps.Copy(h.manifestLifetimes, host.ManifestLifetimes)
		for _, f := range pairFaults(host.Faults) {
			h.addFault(f)
		}
		for index := range host.Requests {
			h.addRequest(&host.Requests[index])
		}
		for index := range host.Orders {
			h.orders = append(h.orders, &host.Orders[index])
		}
		for _, status := range host.Statuses {
			h.statuses[status.Node] = append(h.statuses[status.Node], status)
		}
	}
	for _, statuses := range h.statuses {
		slices.SortFunc(statuses, func(a, b inventory.StatusRecord) int { return a.End.Compare(b.End) })
	}
	h.cutOffPeriods, h.caOutages = h.findCutOffPeriods(), h.findCAOutages()
	h.signingOutages = h.findSigningOutages()
	h.indexKeyEvents(append(events, listRequestedRevocations(evidence, events)...))
	return h
}

func (h *History) addFault(f *fault) {
	// Hosts that share a directory read the same fault log.
	isSame := func(other *fault) bool { return other.ID == f.ID && other.Type == f.Type && other.Start.Equal(f.Start) }
	switch f.Type {
	case inventory.FaultTypeDown:
		h.labDown.addPeriod(f.Start.Add(-h.clockSkew), f.End)
		fallthrough
	case inventory.FaultTypeSetup:
		h.unaudited.addPeriod(f.Start.Add(-h.clockSkew), f.End)
	case faultForgery, faultReplay:
		if !slices.ContainsFunc(h.forgeries[f.Prefix], isSame) {
			h.forgeries[f.Prefix] = append(h.forgeries[f.Prefix], f)
		}
	case faultCrash, faultPause, faultPartition, faultStaleness:
		if !slices.ContainsFunc(h.faults, isSame) {
			h.indexFault(f)
		}
	}
}

// IsLabDown reports whether a host was stopped or had not yet converged at the given time.
func (h *History) IsLabDown(at time.Time) bool { return h.labDown.containsTime(at) }

// CountKeys returns how many router keys the CAs have created.
func (h *History) CountKeys() int { return len(h.keys) }
