package lab

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/operator/fleet"
)

// TraceHop is one router's best route towards the destination.
type TraceHop struct {
	Router string       `json:"router"`
	ASN    uint32       `json:"asn"`
	Prefix netip.Prefix `json:"prefix"`
	State  string       `json:"state"`
	ASPath []uint32     `json:"as_path"`
	// NextRouter is empty at the origin.
	NextRouter string `json:"next_router,omitempty"`
}

// Trace is the forwarding path from one router to a destination.
type Trace struct {
	Destination string     `json:"destination"`
	Reached     bool       `json:"reached"`
	Hops        []TraceHop `json:"hops"`
	// Failure says why the path ends before the origin.
	Failure string `json:"failure,omitempty"`
}

// TraceRoute follows best routes from the router named source to destination, which is an
// address (longest match) or a prefix (exact match). It sends no packet to destination.
func TraceRoute(ctx context.Context, daemons *fleet.Fleet, source, destination string) (Trace, error) {
	trace := Trace{Destination: destination, Hops: []TraceHop{}}
	for name := source; name != ""; name = trace.Hops[len(trace.Hops)-1].NextRouter {
		if slices.ContainsFunc(trace.Hops, func(hop TraceHop) bool { return hop.Router == name }) {
			trace.Failure = "forwarding loop at " + name
			return trace, nil
		}
		router, err := daemons.FindRouter(ctx, name)
		var detail api.RouteDetail
		if err == nil {
			detail, err = router.FetchRoutes(ctx, destination)
		}
		switch {
		case err != nil && name == source:
			return trace, err
		case err != nil:
			trace.Failure = err.Error()
		case len(detail.Routes) == 0 || !detail.Routes[0].Best:
			trace.Failure = fmt.Sprintf("%s has no usable route", name)
		}
		if trace.Failure != "" {
			return trace, nil
		}
		best := detail.Routes[0]
		trace.Hops = append(trace.Hops, TraceHop{
			Router: name, ASN: router.GetIdentity().ASN, Prefix: detail.Prefix, State: best.State, ASPath: best.ASPath, NextRouter: best.Peer,
		})
	}
	trace.Reached = true
	return trace, nil
}
