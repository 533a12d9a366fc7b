//go:build blackbox

package blackbox

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

// memberClient sends commands with the credentials of a member's operator.
type memberClient struct {
	*caseLab
	asn uint32
	// servers lists the addresses of the member's CAs.
	servers []string
}

func (l *caseLab) newMemberClient(asn uint32) *memberClient {
	client := &memberClient{caseLab: l, asn: asn}
	for _, n := range l.nodes {
		if n.Role == "ca" && n.ASN == asn {
			client.servers = append(client.servers, n.APIAddress)
		}
	}
	return client
}

// selectServers returns all CAs or, for every second command, one. That can be a standby, or a CA that has been superseded.
func (c *memberClient) selectServers(random *rand.Rand) string {
	return selectRandom(random, strings.Join(c.servers, ","), selectRandom(random, c.servers...))
}

func (c *memberClient) runAt(servers string, result any, format string, values ...any) error {
	return c.runCommand(result, "%s --credentials lab/networks/as%d/operator --server %s --request-timeout %s",
		fmt.Sprintf(format, values...), c.asn, servers, c.Cycle/2)
}

func (c *memberClient) runAtActive(result any, format string, values ...any) error {
	return c.runAt(strings.Join(c.servers, ","), result, format, values...)
}

// getROAPrefix returns the prefix for which member asn authorizes the elements of setROA as further origins.
func getROAPrefix(asn uint32) netip.Prefix {
	return netip.MustParsePrefix(fmt.Sprintf("10.%d.3.0/24", (asn-firstASN)<<4))
}

// sendSetRequest records r with its result.
func (c *memberClient) sendSetRequest(r setRequest) setRequest {
	var rows []struct {
		ASN       uint32
		Providers []uint32
	}
	var err error
	switch r.Member, r.Start = c.asn, time.Now(); {
	case r.Action == actionList:
		err = c.runAt(r.Servers, &rows, "%s list", r.Set)
	case r.Set == setROA:
		err = c.runAt(r.Servers, nil, "roa %s %s --origin %d", r.Action, getROAPrefix(c.asn), r.Element)
	default:
		err = c.runAt(r.Servers, nil, "aspa %s %d --force", r.Action, r.Element)
	}
	if r.End = time.Now(); err != nil {
		r.Error = err.Error()
	}
	for _, row := range rows {
		r.Listed = append(append(r.Listed, row.ASN), row.Providers...)
	}
	r.Listed = slices.DeleteFunc(r.Listed, func(asn uint32) bool { return asn < firstElement })
	appendEntry(&c.recorder, &c.SetRequests, r)
	return r
}

// changeSet adds, removes and lists three elements until ctx ends. It replaces an element once a request for it has an unknown outcome.
func (c *memberClient) changeSet(ctx context.Context, set string, random *rand.Rand) {
	elements := []uint32{firstElement, firstElement + 1, firstElement + 2}
	repeatUntilDone(ctx, pollInterval, func() {
		index := random.IntN(len(elements))
		r := c.sendSetRequest(setRequest{
			Set: set, Action: selectRandom(random, actionAdd, actionRemove, actionList), Element: elements[index], Servers: c.selectServers(random),
		})
		if r.hasUnknownOutcome() {
			elements[index] = slices.Max(elements) + 1
		}
	})
}

// joinOperators lets two hosts race for each token until ctx ends, and revokes some tokens and some credentials.
// The result maps each credentials directory to whether its revocation was acknowledged, and omits those with an unknown outcome.
func (c *memberClient) joinOperators(ctx context.Context, random *rand.Rand) map[string]bool {
	isRevoked, number := map[string]bool{}, 0
	repeatUntilDone(ctx, c.Cycle/2, func() {
		number++
		var token struct{ Token, ID string }
		name := fmt.Sprintf("joined-%d-%d", c.asn, number)
		if c.runAt(c.selectServers(random), &token, "token create operator %s --ca %s", name, strings.Join(c.servers, ",")) != nil {
			return
		}
		isVoid := random.IntN(3) == 0 && c.runAt(c.selectServers(random), nil, "token revoke %s", token.ID) == nil
		directories := []string{name + "-first", name + "-second"}
		var joins sync.WaitGroup
		for index, directory := range directories {
			c.startTask(&joins, func() {
				if c.runCommand(nil, "join %s --directory %s", token.Token, directory) != nil {
					directories[index] = ""
				}
			})
		}
		joins.Wait()
		directories = slices.DeleteFunc(directories, func(directory string) bool { return directory == "" })
		c.recordOutcome("a token serves one key, and none after its revocation", len(directories) == 0 || len(directories) == 1 && !isVoid,
			"token %s gave %v, revoked %t", token.ID, directories, isVoid)
		if revokes := random.IntN(2) == 0; len(directories) > 0 &&
			(!revokes || c.runAt(c.selectServers(random), nil, "tls revoke operator %s", name) == nil) {
			isRevoked[directories[0]] = revokes
		}
	})
	return isRevoked
}

func (c *memberClient) listROAsAs(directory string) error {
	return c.runCommand(nil, "roa list --credentials %s --server %s", directory, strings.Join(c.servers, ","))
}

// expectCredentials checks a result of joinOperators. Only a command renews credentials, so unused ones can have expired.
func (c *memberClient) expectCredentials(isRevoked map[string]bool) {
	for directory, expected := range isRevoked {
		pair, err := tls.X509KeyPair(c.readFile("../"+directory+"/cert.pem"), c.readFile("../"+directory+"/key.pem"))
		c.requireSuccess(err)
		if time.Until(pair.Leaf.NotAfter) < c.Cycle {
			continue
		}
		err = c.listROAsAs(directory)
		c.recordOutcome("joined credentials work exactly until their revocation", expected == (err != nil),
			"%s, revoked %t, gets error %v", directory, expected, err)
	}
}

// requestRevocations starts emergencies of a router and revokes its standby keys until ctx ends.
// It returns the keys of the acknowledged requests, which no later fault may leave valid.
func (c *memberClient) requestRevocations(ctx context.Context, routerName string, random *rand.Rand) (skis []string) {
	repeatUntilDone(ctx, c.Cycle, func() {
		var result rollover
		err := c.runAt(c.selectServers(random), &result, "rollover start %s --emergency", routerName)
		if err == nil && strings.Trim(result.OldSKI, "0") != "" {
			skis = append(skis, result.OldSKI)
		}
		var keys []struct{ SKI, State string }
		if random.IntN(2) == 0 || c.runAtActive(&keys, "key list %s", routerName) != nil {
			return
		}
		for _, key := range keys {
			if key.State == "standby" && c.runAt(c.selectServers(random), nil, "key revoke %s", key.SKI) == nil {
				c.claimRevocations(key.SKI)
			}
		}
	})
	return skis
}

// startRequests runs the operators of the networks a, c and d. finish stops them, and checks what remains of their requests.
func (l *caseLab) startRequests(a, c, d *memberClient) (finish func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var clients sync.WaitGroup
	start := func(run func(*rand.Rand)) {
		random := rand.New(rand.NewPCG(l.random.Uint64(), 0))
		l.startTask(&clients, func() { run(random) })
	}
	stop := func() {
		cancel()
		clients.Wait()
	}
	l.undoFunctions = append(l.undoFunctions, stop)
	for routerName, client := range map[string]*memberClient{"a": a, "c": c} {
		l.requireSuccess(client.runCommand(nil, "aspa set %d --asn %d", asnB, client.asn))
		l.startTask(&clients, func() {
			repeatUntilDone(ctx, l.Cycle/4, func() {
				var result rollover
				if client.runAtActive(&result, "rollover start %s --wait", routerName) == nil {
					l.claimRevocations(result.RevokedSKIs...)
				}
			})
		})
	}
	for _, client := range []*memberClient{a, c} {
		start(func(random *rand.Rand) { client.changeSet(ctx, setROA, random) })
		start(func(random *rand.Rand) { client.changeSet(ctx, setASPA, random) })
	}
	var isRevoked map[string]bool
	var skis []string
	start(func(random *rand.Rand) { isRevoked = a.joinOperators(ctx, random) })
	start(func(random *rand.Rand) { skis = d.requestRevocations(ctx, "d", random) })
	endLoss := l.startClaim(claimLossPermitted, "d")
	return func() {
		stop()
		l.sleepCycles(3) // A takeover, and then an emergency's deadline.
		l.claimRevocations(skis...)
		for _, client := range []*memberClient{a, c} {
			for _, set := range []string{setROA, setASPA} {
				r := client.sendSetRequest(setRequest{Set: set, Action: actionList, Servers: strings.Join(client.servers, ",")})
				l.recordOutcome("each CA answers after the faults", r.Error == "", "%s", r.Error)
			}
		}
		a.expectCredentials(isRevoked)
		l.sleepCycles(2.5)
		endLoss()
	}
}
