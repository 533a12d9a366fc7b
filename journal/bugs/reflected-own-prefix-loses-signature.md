# A reflector marked valid own prefixes as unsigned

Bug 182. A model tester found it. It was a regression of the fix for bug 45: 10 of 40 prefixes arrived unsigned.

## Cause

A pooled group kept an earlier batch's `IsUnsigned`.

## Fix

`addGroup` sets the field whenever it loads the attributes.

## Tests

`TestReflectedOwnPrefixIsNotMarkedAfterUnsignedRoutes` fails without the fix.

## Cost

None.
