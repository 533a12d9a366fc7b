# A time with the offset +24:00 made the ledger unreadable

Bug 18. A model tester found it. One ledger entry, or one entry of a member's TLS CRL, with that zone offset made every page that held it
fail with status 500. The trust anchor, the JSON report and the dashboard stopped for good.

## Cause

Go decodes offsets and years from JSON and ASN.1 that `Time.MarshalJSON` refuses. Gob also refuses the offset -00:01. The ledger and the CA
key rollover record stored a member's times as they came.

## Fix

`clock.NormalizeTime` converts to UTC and limits the year. The ledger applies it where it applies an entry, which covers admission, derived
entries, the log and snapshots, so a stored bad entry becomes readable. A rollover record is normalized when it is written and when it is
read.

Refusing such a time was the other option. It would refuse a revocation, and would not repair a stored entry.

## Tests

`TestEveryAcceptedTimeCanBeEncoded`, `TestStoredEntryWithAnInvalidZoneOffsetBecomesEncodable` and
`TestCARolloverWithAnInvalidZoneOffsetStaysReadable` failed before the fix. The scripts `member-crl-stops-trust-anchor` and
`member-entry-breaks-federation-reports` pass.

## Cost

Four time conversions for each applied entry; not measured. The ledger returns a time in UTC instead of the writer's zone. No format
changes.
