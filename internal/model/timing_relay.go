package model

import "time"

// OverdueTimeout is how long a cache may owe an answer before the router looks for a relay. A wrong guess costs one TLS session.
func (c Cycle) OverdueTimeout() time.Duration {
	return min(max(time.Duration(c)/30, 100*time.Millisecond), 250*time.Millisecond)
}

// PeerLagTimeout is how long a router stays behind a relay peer before it asks its caches for a read. It is no
// shorter than the pause that a cache makes between reads while many keys drain.
func (c Cycle) PeerLagTimeout() time.Duration { return min(c.PollInterval(), 10*time.Second) }

// MaxExpectedViewAge is the age that a cache which reaches the repository does not exceed.
func (c Cycle) MaxExpectedViewAge() time.Duration { return time.Duration(c) * 5 / 4 }
