# Renumbering an interface hid its IGP routes

Bug 85. A model tester found it.

## Cause

The loss of a link's local routes was taken for a flush of all its routes.

## Fix

If the link keeps an address, the routes are read again.

## Tests

The bug's script passes. `TestAddressPromotionKeepsRoutes` fails without the fix.

## Cost

Some address and link events cause one more dump of the routes; not measured.
