# A BMP station lacked non-transitive extended communities

A model tester found it. Pre-policy monitoring of an eBGP peer omitted them.

The cause, the fix and the tests are in [route-server-strips-non-transitive-communities](route-server-strips-non-transitive-communities.md).
