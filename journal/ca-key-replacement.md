# Replacing CA keys, the trust anchor and the TLS root

v0.1.0 could replace a member's key only by enrolling again, which voids every router key, and could not
replace the federation's keys at all.

## Where the new key lives

A standby CA, or a backup restored after the host is lost, must be able to revoke under the new key.

| Option | Fails when |
|---|---|
| Random key, copied by the operator | The host dies before the copy: an irreplaceable key is lost. |
| Random key, fetched by the standby | The standby is down during the rollover; every earlier backup is useless. |
| Random key, encrypted in the repository | Key material leaves the network. |
| Derived from the TLS authority's key and a public label (chosen) | That authority leaks. |

In the last case the intruder can issue operator credentials anyway, and the member must be revoked. The
derivation is HKDF and c2sp.org/det-keygen, and a test pins its output. The label is the subject's
serialNumber attribute, which RFC 6487 allows. It starts with the SKI of the first enrolled key, so
"same enrolment" is a comparison of certificates and needs no stored lineage.

## Protocol

Members have no address for the anchor, so the request and its phase are a record in the repository. That
also makes every CA process stateless about the rollover. The anchor polls each second, which is most of the
3 s of a small rollover; a long-poll was not worth its code.

Departures from RFC 6489:

- The new key publishes its manifest before it is certified, not after. Otherwise validators report a CA
  without a manifest, and caches mark the network as degraded, which holds its gates.
- Staging defaults to zero, because parent and child share one atomic repository.

Reissued certificates keep their names and serials, and both CRLs list every revocation. So the routers'
state machines, recovery by serial, and the audit's repository check did not change. The successor's serial is
a hash of the current one and the new SKI, so a restarted anchor issues the same certificate.

## The trust anchor

RFC 9691 runs two complete trees. Then each member has two certificates while its objects name one in AIA.
Instead the old key certifies the new one in the same directory, and one set of member certificates serves both
locators. rpki-client 8.2 and FORT 1.5.4 accept each state that the interoperability test can hold, with warm
and empty caches. It cannot hold the anchor's `prepare` phase, which has the shape of a member's.

The anchor cannot know that 420 caches have the new locator. The repository therefore keeps the signed
successions and a cache follows them from any earlier locator. The trap is order: a successor applied to a
mirror from before the switch has no objects, and would withdraw every key. Each read names the hash of its
trust material, and the cache applies both together.

## The TLS root

Distributing a second root before using it takes two rounds across all members. An ordinary cross-certificate
does not fit either: the v0.1.0 root has a path length of 1, and a member's chain already uses it. So
Pathseal's verifier treats a root-profile certificate signed by an active root as a root. Replicas' chains
fit the path length, and standard validators accept them unchanged.

## Measurements

docs/key-replacement.md has the durations. In one run, an emergency started during the `switch` phase of the
large member had its revocation acknowledged after 0.4 s. The first overlap check of `certify` compared
each prefix with each member: 5.5 s for 150,000 prefixes and 420 members. Testing whole sets first: 1.0 s.

## Addresses

Routinator's `has_dubious_authority` refuses `localhost`, IP addresses and any colon, `:443` included.
v0.1.0 required a port, so none of its federations passed. `federation init` now omits the default port.
Neither Debian nor conda-forge lists Routinator, so the test applies that rule to every fetched object and
lets validators connect only to the name on port 443. An existing federation's address cannot be changed.

## Backups

Encryption is to a public key, so that a scheduled backup needs no secret on the CA's host. It is not the
default: the v0.1.0 invocation names no key, and one generated beside the CA would be lost with the host.

## Rules in detail

The manual had these passages until its rewrite after v0.3.0. It now keeps what an operator needs.

### Replace a member's CA key

With several CAs in reach, as in a lab, name one by its ASN. Repeating the command joins the rollover in
progress. The phases follow RFC 6489:

| Phase | Ends when |
|---|---|
| `prepare` | The new key has published an empty manifest and a CRL beside the old key's. |
| `certify` | The trust anchor has published a certificate for it, with the old one's resources and expiry. Both keys have signed the request. |
| `stage` | `--staging` has passed. |
| `switch` | The new key has reissued every router certificate and ROA. |
| `revoke` | The trust anchor has revoked the old key, its manifest is gone, and the CA has overwritten `key_file` and `certificate_file`. |

RFC 6489 recommends 24 hours of staging, so that validators fetch the new certificate before its objects.
Here both are in one RRDP repository whose every serial validates, so the default is none. Give
`--staging 24h` if your policy requires it; repeating the command with another value changes it.

### Where the new key comes from

The CA derives the key from a secret in `tls-authority.json` and a random label, which becomes the
`serialNumber` attribute of the certificate's subject. The phase is stored in the repository. No key
material is sent anywhere, and any copy of the authority directory can compute the key. Renewals keep that secret, so
a rollover does not make an earlier backup harmless: encrypt every backup. Replaced keys, except the first,
can be computed from it too.

| Event | Result |
|---|---|
| The CA crashes or loses its data directory | It continues in the same phase. |
| A standby CA takes over, even one that was down throughout | It derives the key and continues. It needs `tls-authority.json` beside its `key_file`. |
| A backup from before the rollover is restored | The CA derives the current key and replaces the restored one. |
| The federation restores its repository and trust anchor from before the rollover | Any holder of the federation's log returns the rollover, and the member's routes are unsigned until its CA or a federation cache has returned its objects. Without a holder, the CA returns to the certified key, so repeat the rollover. If that key was its first, it raises `ca_not_certified`: send a new `member request` for `federation certify --replace`. |
| The trust anchor or the repository is unreachable | The rollover waits with both keys valid. |
| Only `rpki-key.pem` has leaked | A rollover is enough: the new key does not follow from the old one. |
| `tls-authority.json` has leaked | A rollover does not help. Enrol again. |

### Duration

Wall time of the commands above in v0.2.0, three runs each, on the guide's federation on one shared 32-core machine.
The large federation has 420 certified members with 944,000 prefixes, of which two run a CA. The one that
replaces its key has 150,000 ROA payloads for 3,000 origins.

| Command | Two members | Large |
|---|---|---|
| `ca rollover --wait` | 3.0-3.1 s | 17-19 s |
| `ca rollover trust-anchor --wait` | 0.5-0.9 s | 4.1-6.1 s |
| `ca rollover trust-anchor --finish --wait` | 0.2 s | 0.9-1.3 s |
