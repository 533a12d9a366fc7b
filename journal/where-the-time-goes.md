# Where the time goes

## The question for many machines

One machine holds a tenth of the `continental` preset, and has no distance between sites.
**At 2,500 networks, 6,000 routers and 1.5 million prefixes, on sites 20 to 40 ms apart, which phase of a rollover takes the time, are the hosts computing, sending, on disk or
waiting meanwhile, and why are the last routers last?** The same runs answer the [question of the drain's scope](drain-scope.md#the-question-for-many-machines).
