# Which routers are enrolled

A CA took its `[[router]]` list as the truth, so a standby, a restored backup or a reverted file decommissioned
every router added since. `TestOutdatedConfigurationKeepsARouterEnrolled` showed it for a takeover and a restart.

| Option | Verdict |
|---|---|
| Refuse a takeover while the lists differ | An emergency would wait for an operator. |
| Keep unlisted routers until the next reload, as with ROAs | A reload for any other purpose would revoke their keys. |
| Keep the enrolment in each router's state, and end it only on evidence of intent | Chosen. The record's revisions already order that state. |

The evidence is a reload from a file with the table to one without, or the `[[removed_router]]` table that the command
writes. That table has a time, so that an old copy cannot end a later enrolment. Deleting a table by hand and
restarting looks exactly like an outdated file, so it now raises an alarm and removes nothing.

An external router's commands stay out of the record, or a replica could choose what a CA executes.
An outdated file that still lists a removed router enrols it again; a quarantine survives that.
