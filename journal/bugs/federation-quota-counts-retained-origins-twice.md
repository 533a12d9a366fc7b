# The shared ROA quota refused a member's retained origins

Bug 441, found by a model tester. With 2,960,000 payloads published, the trust anchor could not copy the 60,000 of an expiring member, whose
prefixes inside its provider's ROA became invalid.

Cause: the trust anchor was held to the limit for large members, which already counted the originals.

Fix: it may use the reserve, up to the total of 4,000,000 payloads and 320 MiB. A full exemption was rejected, because a cache's limit also
counts both copies, and a cache above it drops the largest members' ROAs.

Test: `TestLargeMembersLeaveRoomForSmallOnesAndForRevocations`.

Cost: large copies reduce the reserve of small members until the member returns or its origins are ended. The total limit can still refuse a copy.
