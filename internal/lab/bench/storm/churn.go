package storm

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/bgp"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
)

const (
	// The churn uses churnPrefixCount /24s of churnBlock, which no preset allocates.
	churnPrefixCount = 2000
	churnBlock       = "10.0.0.0/8"
	// Rank k is drawn with a probability proportional to (zipfOffset+k)^-zipfExponent.
	zipfExponent = 1.01
	zipfOffset   = 10
	// Version v of a prefix has v*prependStride modulo prependModulus prepends. That tells an
	// observer the version, and makes paths both longer and shorter.
	prependStride  = 37
	prependModulus = 101
	// maxQueuedUpdates bounds the updates that wait for one origin router.
	maxQueuedUpdates = 1 << 15
)

// churn sends ordinary updates at a fixed rate, and records when each reaches each edge router.
type churn struct {
	inventory *inventory.Inventory
	random    *rand.Rand
	origins   [churnPrefixCount][]*inventory.Node // the routers of each prefix's network
	interval  time.Duration                       // between two updates
	startTime time.Time
	observers []*observer
	speaker   *bgp.Speaker

	mutex sync.Mutex
	// scheduledTimes[p][v-1] is when version v of prefix p was due. A delay counts from then, not
	// from the moment of sending, so a slow origin cannot hide it (no coordinated omission).
	scheduledTimes [churnPrefixCount][]time.Time
}

// newChurn draws each prefix's origin network in proportion to its share of the table.
func newChurn(m *inventory.Inventory, options Options) *churn {
	c := &churn{inventory: m, random: rand.New(rand.NewPCG(options.Seed, 1)), interval: time.Second / time.Duration(options.ChurnRate)}
	for index := range c.origins {
		networks := m.Networks
		for offset := c.random.IntN(m.PrefixCount); offset >= networks[0].PrefixCount; networks = networks[1:] {
			offset -= networks[0].PrefixCount
		}
		c.origins[index] = listRouters(m, networks[0].ASN)
	}
	return c
}

func listRouters(m *inventory.Inventory, asn uint32) []*inventory.Node {
	return m.FilterNodes(func(node *inventory.Node) bool { return node.Role == identity.RoleRouter && node.ASN == asn })
}

func getPrependCount(version int) int { return version * prependStride % prependModulus }

func buildOrigination(prefixIndex, version int) api.Origination {
	address := netip.AddrFrom4([4]byte{10, byte(prefixIndex >> 8), byte(prefixIndex), 0})
	return api.Origination{Prefix: netip.PrefixFrom(address, 24), PrependCount: uint8(getPrependCount(version))}
}

func getPrefixIndex(prefix netip.Prefix) int {
	octets := prefix.Addr().As4()
	return int(octets[1])<<8 | int(octets[2])
}

// resetPrefixes originates version 0 of every prefix, or withdraws them all.
func (c *churn) resetPrefixes(ctx context.Context, withdraws bool) error {
	batches := map[*inventory.Node][]api.Origination{}
	for index := range c.origins {
		origination := buildOrigination(index, 0)
		origination.Withdraw = withdraws
		for _, origin := range c.origins[index] {
			batches[origin] = append(batches[origin], origination)
		}
	}
	for origin, batch := range batches {
		if err := c.inventory.Post(ctx, origin, api.PathOriginate, batch, nil); err != nil {
			return err
		}
	}
	return nil
}

// sendUpdates schedules updates until finished closes, and returns when all have been delivered.
func (c *churn) sendUpdates(ctx context.Context, finished <-chan struct{}) error {
	group, ctx := errgroup.WithContext(ctx)
	queues := map[*inventory.Node]chan api.Origination{}
	for _, origin := range c.inventory.ListNodes(identity.RoleRouter) {
		queue := make(chan api.Origination, maxQueuedUpdates)
		queues[origin] = queue
		group.Go(func() error { return c.deliverUpdates(ctx, origin, queue) })
	}
	c.scheduleUpdates(ctx, finished, queues)
	for _, queue := range queues {
		close(queue)
	}
	return group.Wait()
}

func (c *churn) scheduleUpdates(ctx context.Context, finished <-chan struct{}, queues map[*inventory.Node]chan api.Origination) {
	zipf := rand.NewZipf(c.random, zipfExponent, zipfOffset, churnPrefixCount-1)
	c.startTime = time.Now()
	for dueTime := c.startTime; ; dueTime = dueTime.Add(c.interval) {
		select {
		case <-time.After(time.Until(dueTime)):
		case <-finished:
			return
		}
		index := int(zipf.Uint64())
		c.mutex.Lock()
		c.scheduledTimes[index] = append(c.scheduledTimes[index], dueTime)
		version := len(c.scheduledTimes[index])
		c.mutex.Unlock()
		for _, origin := range c.origins[index] {
			select {
			case queues[origin] <- buildOrigination(index, version):
			case <-ctx.Done():
				return
			}
		}
	}
}

func (c *churn) deliverUpdates(ctx context.Context, origin *inventory.Node, queue <-chan api.Origination) error {
	for first := range queue {
		batch := []api.Origination{first}
		for range len(queue) {
			batch = append(batch, <-queue)
		}
		// A killed router refuses updates until it has started again.
		for deadline := time.Now().Add(stallTimeout); ; {
			err := c.inventory.Post(ctx, origin, api.PathOriginate, batch, nil)
			if err == nil {
				break
			}
			if httpapi.GetStatus(err) != 0 || time.Now().After(deadline) || sleepFor(ctx, pollInterval) != nil {
				return err
			}
		}
	}
	return nil
}
