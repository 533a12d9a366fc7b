# Keys in tokens and TPMs

## Problem

The keys of the trust anchor, the members' CAs and the TLS root were files, so one read of a host or a backup was a lasting compromise. The binary
must stay static, which excludes loading a PKCS #11 module.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reaching a token | A client of `p11-kit server`'s protocol, twelve calls | cgo; a helper binary per vendor |
| Naming the key | A reference with the public key, in the key's file | A setting in each configuration: backups, restores, standbys and every command that takes a directory would need it too. With the public key, loading contacts no store. |
| A rollover's new key | The authority's secret yields its name, and the store generates it. | Deriving the key in memory and importing it: whoever reads the secret has the key. |
| Keys in a TPM | Primary objects, with the name's hash as their unique field | Wrapped blobs under a duplicable parent would let two TPMs share keys, but each new blob would have to reach the standby and every backup. That is the cost: a standby needs the same TPM. |
| The replaced key | It stays. | Destroying it cannot be undone, and a recovery of the repository can return to it. |

p11-kit encodes a mechanism without parameters in two ways. The change came with protocol version 2, so the client goes by the negotiated version.
The package's tests pass against 0.24.1 and 0.26.5.

## What failed

- swtpm queues one connection, so concurrent processes got `EAGAIN`. SoftHSM2 fails a login that coincides with another process's. Both are retried.
- A CA exited when it could not sign its lease's proof, which it did again after each reload, because it compared keys by pointer.
- A hung token cost the CA's event loop 5 s for each router that needed a key. After one timeout, callers now wait 20 ms.
- With the store down, an emergency revoked its key within 0.1 s through the replicas, but the command said that routers might still accept it:
  the CA forgot the admitted record once the ledger had it.

- The error of a stopped store wrapped the `ENOENT` of its socket. Commands took that for a directory that names no replica, as at the founding.
- Each command tried a wrong PIN once, so three of them could lock a token. A file that records the rejection would need a writable directory that every
  user and host shares. The token already counts, so no process logs in while it reports its final try. The price is that a correct PIN then needs one
  login with another program. SoftHSM2 has no counter, so the test adds the flag in a relay. A TPM's owner password has no lockout.

## Revocations without the trust anchor's signature

`federation revoke` and a federation-wide emergency were commits to the federation's log, which the trust anchor's key signs. Both only need the ledger to take effect.

| Decision | Without the store | Rejected |
|---|---|---|
| A member's revocation | The command appends `member_revoked` with a federation operator's credentials, which the replicas already allowed. The keys get their records, and the repository refuses new ones. | One request per key: the member's CA would replace each. The trust anchor's own TLS credentials: they would then end any membership without the CA key. |
| An order | The trust anchor appends it, without its lease, which it cannot acquire after a start without the store. Its TLS key could already revoke any router key. | Moving the endpoint to the replicas: it is documented at the trust anchor. |

Any trust anchor copies both from the ledger into the log once it can sign. Until then they are only in the ledger and its copies, the member's TLS credentials stay valid and its
CA can still change its ROAs. So `federation revoke` exits with 1, as it does while no trust anchor runs.

## Measurements

The deployment guide's federation on a busy machine, five emergencies each, `total_seconds`: files 0.10 to 0.14, SoftHSM2 0.08 to 0.20, swtpm 0.11 to 0.23.
One `ca rollover` took 3.2, 2.6 and 2.3 s. No hardware was available, so a character device and the unit's device settings are untested.
