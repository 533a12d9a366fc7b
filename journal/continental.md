# The continental preset

## The question for many machines

On one machine, `bench control` loads the real replicas with half of the preset's members, and a whole lab fits at a tenth of the networks with 3,000 prefixes.
Neither has distance between sites, and neither has the routers' tables and the control plane at full size together: that needs about 1.3 TB.
**What breaks first when the lab runs across sites 20 to 40 ms apart, with the standing failures and a federation-wide emergency?**
A quarter of the preset on 13 hosts comes first, because it shows most faults of the tooling at a fifth of the cost.
