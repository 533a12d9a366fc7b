# Earlier purges displace an emergency's gates

A model tester found it. After three `rollover start --all --emergency` at a member of 700 routers, a healthy router's emergency got no evidence and waited out its timeouts.

**Cause.** The CA cut its list at 2,048 gates in the order of routers. Each router repeated the same purge queries, which ranked with stage and drain gates.

**Fix.** It ranks gates instead of routers: the stages and drains of emergencies, their purges, other stages and drains, other purges. It sends each purge query once.

**Test.** `TestPurgesDisplaceNoStageOrDrainGate`, and the script.

**Cost.** None.
