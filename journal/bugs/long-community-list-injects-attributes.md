# A customer's communities were sent as path attributes

A model tester found it. With a length that wrapped in the export policy, the router sent a customer's bytes as an MP_UNREACH_NLRI, which withdrew another customer's prefix.

The cause, the fix and the tests are in [long-community-list-crashes-router](long-community-list-crashes-router.md).
