# No fix: `require_bgpsec` drops the routes of an emergency without a published key

A model review named it as a cost of [an earlier fix](emergency-without-leader-awaits-new-key.md). In the script of this name, a repository without a leader and `--all-keys` cost 20 of 20 routes on such a session.

**Why no fix exists.** While nothing can be published, the router has no key but stolen ones. Once those are revoked, P1 forbids a signed route, and the session refuses any other.
Keeping them valid instead would let whoever stops the leader keep a stolen key for ever.

**Why the router does not stay signed until the revocation.** That would save the routes if the publication takes between 1 and 6 minutes. But a transit router gets one route for a prefix, signed or unsigned, and
passes it to both kinds of session. The unsigned one must reach every ordinary session before the revocation, and the CA cannot know at the switch whether a publication will follow.

| Option | Why not |
|---|---|
| Switch at 5 minutes | It leaves 0.1 cycle for the drain, which lost 100 of 100 routes on ordinary sessions in [bug 60](late-emergency-switch-shortens-drain.md). |
| Wait longer, and revoke later | The same choice recurs at the later limit, and the stolen key lasts longer in every such outage. |
| Keep the old key towards a peer with `require_bgpsec` | It helps only the first hop, and holds the drain until its limit. |
| Let such a receiver keep the replaced route | It would use attributes that its peer has replaced, and hold every drain after a downgrade. |

Only the first was measured. An emergency that can use its published standby is not affected.
