# Routers that generate their own keys

## Problem

The CA could roll only a router that has the Pathseal key API. Another vendor's router generates its key and
hands over a PKCS #10 request (RFC 8635), and neither reports nor says when it has switched.

## Decisions

- **The same machine.** The last confirmation stands in for the router's status, so gates, emergencies,
  takeover and history have one implementation. A second machine was not built.
- **An explicit confirmation.** Inferring the switch from the drain probe was rejected: a router that is down
  also has no routes under its key, and would return with a revoked one.
- **The age counts from the confirmation.** Counting from the instruction would overstate it by the operator's
  delay. Without a confirmation the old key becomes overdue, so a forgotten one is still alarmed.
- **Day 21, not a spread between 21 and 28**, which could leave a person two days.
- **An emergency also revokes the next key**, whose private half is on the same router. It waits up to 0.5 cycle
  for the switch, where a Pathseal router gets 0.1; the drain gets the rest of the 0.6.
- **Commands are executable paths with environment variables.** Argument lists were tried first. They made the
  router's settings incomparable, and were not resolved relative to the configuration file like other paths.
- **PEM only.** OpenSSL converts a DER request, and wraps the certificate in PKCS #7.

Trying the manual showed that `rollover enrol` sent a private key file, given by mistake, to the CA before it was
refused. The command now parses the request first.

The tests use a Pathseal router with `signing_key_file`, standard RTR and OpenSSL's requests. No other vendor's
router was tested.
