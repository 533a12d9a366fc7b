# A long community list ended the router

A model tester found it. One well-formed UPDATE of 65,535 bytes with 5,457 large communities made a router panic whose import policy adds communities.

**Cause.** The attribute's length wrapped at 16 bits when the policy added to it. The next edit read the peer's community values as attributes, and ignored that one of them was truncated.

**Fix.** `ReplaceCommunityValues` refuses a value above 65,535 bytes, and truncated input. An import then treats the route as withdrawn, and an export refuses it.

The other lengths that an encoder narrows:

| Length | Bound |
|---|---|
| AS_PATH, CLUSTER_LIST, BGPsec_PATH, an UPDATE's fields | `AppendAnnouncements` and the MRT encoder discard a result above their limit, which no wrapped attribute can be below. |
| Stored paths | `rib.IsStorable` |
| Packed templates, sets, hops | 48 KiB, 256 prefixes, 42 hops |
| NOTIFICATION data, shutdown texts | Truncated; refused above 255 bytes |
| BMP information | It had none, and is now truncated. |
| An imported MRT entry | A body whose length has wrapped is too long for `ParseUpdate`. |
| RTR | Its lengths have 32 bits. |

**Test.** `TestUpdatesNearTheSizeLimitsArriveUnchangedOrAreWithdrawn` fails without the fix. It and `FuzzUpdateNearSizeLimit` send signed and unsigned UPDATEs near both limits through a router
that adds communities on import and export. A decoder of their own must read the expected attributes at four kinds of peer, or a withdrawal exactly if they do not fit.

**Cost.** None.
