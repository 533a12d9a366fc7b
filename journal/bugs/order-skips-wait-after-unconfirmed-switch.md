# An order skips its wait after an unconfirmed switch

Seed 6075 of `TestOrderKeepsTheRoutesOfAScheduledRollover` showed it; it was not run on real processes. An order pre-empted a scheduled switch, the router took that key, and its CA lost contact.
The order revoked the old key 0.6 cycle after the reporting routers had drained, while another vendor's router still had a route under it.

**Cause.** The drain of an unreachable router waits only 0.1 cycle for routers that cannot report, since it sends no re-signs. That looked only at the order's own switch.

**Fix.** The wait has its two cycles while the router has used or been offered more than one of the draining keys.

**Test.** `TestOrderWaitsForResignsOfAnUnconfirmedSwitch`.

**Cost.** Such an order revokes up to 1.9 cycles later, and at its deadline at the latest.

## A drain that precedes a late delivery

Seed 9673 revoked such a key while the router signed with it: the delivery arrived after the reporting routers had confirmed its drain.
The CA now discards a key's evidence when it learns of the switch. `TestOrderDrainsAKeyAgainAfterItsLateDelivery` shows it.

**What remains.** In seed 8340 the CA revokes the key before it learns of the switch. No fix was tried; the drain would have to wait until the router refuses that key.

## Two seeds in which the model was wrong

`TestSimulationWithRestoredOwner` keeps both. In each, the router is restored from a backup.

| Seed | What happened | The model now excuses |
|---|---|---|
| 8158 | The router had lost its disk, so the stage had two cycles. The restore returned its key under 0.01 cycle before their end. | The CA's last response showed no key, and preceded the restore. |
| 11754 | The restore returned a key that an emergency revokes 0.2 cycle later. Waiting for every view would have left the router without a key. | A recovery's stage from such a key, 0.1 cycle after the new key's publication |
