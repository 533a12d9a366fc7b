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

## Measurements

The deployment guide's federation on a busy machine, five emergencies each, `total_seconds`: files 0.10 to 0.14, SoftHSM2 0.08 to 0.20, swtpm 0.11 to 0.23.
One `ca rollover` took 3.2, 2.6 and 2.3 s. No hardware was available, so a character device and the unit's device settings are untested.
