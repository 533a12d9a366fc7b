# A BMP station got one of two next hops

A model tester found it. On a link-local session, pre-policy monitoring had `::` in place of the global address.

The cause, the fix and the tests are in [route-server-drops-global-next-hop](route-server-drops-global-next-hop.md).
