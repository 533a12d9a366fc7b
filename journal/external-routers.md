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

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### With commands

Each setting names an executable that performs one step in place of the operator.

| Setting | Runs when | Must |
|---|---|---|
| `request_command` | The router has no next key. | Generate a new key and print its request. |
| `switch_command` | The next key is staged and due. | Make the router sign with `$PATHSEAL_SKI` **and re-advertise every route** to each BGPsec peer, as a soft reset outbound does. Exit with 0 once both have been started. The certificate is on standard input, in PEM. |
| `stop_command` | The key in use has been revoked, or a key whose switch has begun, even if that failed. | Make the router stop signing with `$PATHSEAL_SKI`, and re-advertise its routes unsigned. |

A command runs as the CA's user, in the directory of the CA's file, with the router's name in
`$PATHSEAL_ROUTER`, for at most two minutes. A process that it leaves in the background may continue.
A command that fails raises `router_command_failed` and is repeated
after 0.1 cycle. A restart of the CA can repeat a command too. Install them on a standby CA as well;
a backup does not hold them, and `ca restore` and `config check` name a missing one.

A command runs only while the repository confirms the CA's lease, and is killed when a confirmation
fails. A watchdog process kills it, with its process group, if the CA dies or is paused for half a lease.
While the repository is unreachable, switch or stop the router by hand.

Most routers do not re-sign the routes that they have already sent. If a switch omits the re-advertisement, Pathseal peers send a
ROUTE-REFRESH after a cycle. If that does not help, the drain is held, with `gate_held`, until the router re-advertises.
With `--allow-fallback` the key is revoked instead, and the rollover ends with the `drain_result` `unsigned`.
