package storm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/supervisor"
)

const (
	observerASN      = 64496
	observerRouterID = "192.0.2.1"
)

// observer is a legacy BGP customer of one edge router that receives only the churn's prefixes.
type observer struct {
	churn *churn
	edge  *inventory.Node
	// arrivalTimes is parallel to churn.scheduledTimes and shares its mutex.
	arrivalTimes [churnPrefixCount][]time.Time
	// latest holds the last announcement of each prefix, under the same mutex.
	latest [churnPrefixCount]announcement
}

type announcement struct {
	prependCount int
	arrivalTime  time.Time
}

// attachObservers peers with the last router of each network that has no customer. The routers
// know this machine as host. The caller must call detachObservers, also after an error.
func (c *churn) attachObservers(ctx context.Context, host string) (err error) {
	m := c.inventory
	c.speaker, err = bgp.NewSpeaker(bgp.SpeakerConfig{
		ASN: observerASN, RouterID: netip.MustParseAddr(observerRouterID), Listen: lab.GetListenAddress(net.JoinHostPort(host, "0")),
	})
	if err != nil {
		return err
	}
	for _, network := range m.Networks {
		if m.HasCustomer(network.ASN) {
			continue
		}
		routers := listRouters(m, network.ASN)
		o := &observer{churn: c, edge: routers[len(routers)-1]}
		c.observers = append(c.observers, o)
		if err := o.connectToEdge(ctx, host); err != nil {
			return fmt.Errorf("attach an observer to %s: %w", o.edge.ID, err)
		}
	}
	return nil
}

// detachObservers restores the routers' configurations, so that the lab can converge again.
func (c *churn) detachObservers(ctx context.Context) (err error) {
	for _, o := range c.observers {
		err = errors.Join(err, supervisor.NewClient(c.inventory).SetObserver(ctx, o.edge, nil))
	}
	if c.speaker != nil {
		c.speaker.Close()
	}
	return err
}

func (o *observer) connectToEdge(ctx context.Context, host string) error {
	m := o.churn.inventory
	// The edge router never dials port 0.
	address := lab.GetDialAddress(o.edge.Host, net.JoinHostPort(host, "0"))
	settings := &supervisor.Observer{Address: address, ASN: observerASN, Block: netip.MustParsePrefix(churnBlock)}
	if err := supervisor.NewClient(m).SetObserver(ctx, o.edge, settings); err != nil {
		return err
	}
	_, err := o.churn.speaker.AddPeer(bgp.PeerConfig{
		Address: lab.GetDialAddress(host, o.edge.ProtocolAddress), ASN: o.edge.ASN, HoldTime: m.HoldTime.Duration(),
		ConnectRetry: 100 * time.Millisecond,
	}, o)
	return err
}

// LocalCapabilities implements bgp.Handler.
func (*observer) LocalCapabilities() bgp.Capabilities {
	return bgp.Capabilities{Families: [bgp.FamilyCount]bool{bgp.IPv4: true}}
}

// Serve implements bgp.Handler.
func (o *observer) Serve(session *bgp.Session) error {
	if err := session.Write(bgp.AppendEndOfRIB(nil, bgp.IPv4)); err != nil {
		return err
	}
	var update bgp.Update
	var asns []uint32
	for {
		messages, err := session.ReadMessages()
		if err != nil {
			return err
		}
		arrivalTime := time.Now()
		for _, message := range messages {
			if message.Type != bgp.TypeUpdate {
				continue
			}
			if err := bgp.ParseUpdate(message.Body, session.Encoding, &update); err != nil {
				return err
			}
			asns = bgp.AppendASNs(asns[:0], update.Attributes.ASPath)
			for _, prefix := range update.Announced[bgp.IPv4] {
				prependCount := len(asns) - 1 - slices.Index(asns, asns[len(asns)-1])
				o.recordArrival(getPrefixIndex(prefix.Netip()), prependCount, arrivalTime)
			}
		}
	}
}

// recordArrival matches an announcement to the oldest outstanding version with prependCount.
// Earlier versions were coalesced into it on the way, so they arrive with it.
func (o *observer) recordArrival(prefixIndex, prependCount int, arrivalTime time.Time) {
	o.churn.mutex.Lock()
	defer o.churn.mutex.Unlock()
	o.latest[prefixIndex] = announcement{prependCount, arrivalTime}
	arrivals := &o.arrivalTimes[prefixIndex]
	for version := len(*arrivals) + 1; version <= len(o.churn.scheduledTimes[prefixIndex]); version++ {
		if getPrependCount(version) == prependCount {
			*arrivals = append(*arrivals, slices.Repeat([]time.Time{arrivalTime}, version-len(*arrivals))...)
			return
		}
	}
}

// getArrivalTime returns the zero time for a version that has not arrived. Once prependModulus
// versions have coalesced, recordArrival matches versions that are too old, which overstates their
// delays and leaves the last ones unmatched. Those arrive with the final path.
func (o *observer) getArrivalTime(prefixIndex, version int) time.Time {
	if arrivals := o.arrivalTimes[prefixIndex]; version <= len(arrivals) {
		return arrivals[version-1]
	}
	if latest := o.latest[prefixIndex]; latest.prependCount == getPrependCount(len(o.churn.scheduledTimes[prefixIndex])) {
		return latest.arrivalTime
	}
	return time.Time{}
}

// listDelays returns the sorted delays, to every edge router outside the origin's network,
// of the updates that were due in one of periods. It omits the prefixes of
// killedRouter, which lost its originations.
func (c *churn) listDelays(killedRouter string, periods ...interval) (delays []time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, o := range c.observers {
		for prefixIndex, scheduledTimes := range &c.scheduledTimes {
			origins := c.origins[prefixIndex]
			if origins[0].ASN == o.edge.ASN || slices.ContainsFunc(origins, func(node *inventory.Node) bool { return node.Name == killedRouter }) {
				continue
			}
			for index, dueTime := range scheduledTimes {
				if !slices.ContainsFunc(periods, func(period interval) bool { return period.contains(dueTime) }) {
					continue
				}
				arrivalTime := o.getArrivalTime(prefixIndex, index+1)
				if arrivalTime.IsZero() {
					return nil, fmt.Errorf("update %d of %s never reached %s", index+1, buildOrigination(prefixIndex, 0).Prefix, o.edge.Name)
				}
				delays = append(delays, max(arrivalTime.Sub(dueTime), 0))
			}
		}
	}
	slices.Sort(delays)
	return delays, nil
}

// getPercentileMS returns the nearest-rank percentile of sorted delays, or 0 if there are none.
func getPercentileMS(delays []time.Duration, percent int) float64 {
	if len(delays) == 0 {
		return 0
	}
	return delays[(len(delays)*percent+99)/100-1].Seconds() * 1000
}
