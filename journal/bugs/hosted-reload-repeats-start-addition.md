# A hosted CA's reload repeated what its start had added

A model tester restarted a hosted CA with a ROA and a router in `member.toml`, removed both with commands, and reloaded. Both returned.

**Cause.** The task that confirms a start's additions also keeps `config_differs`, and did not run for hosted CAs.

**Fix.** It runs, and omits only the alarm. **Test.** The script of this name. **Cost.** A goroutine for each hosted CA, and a write of `applied.json` after each change of an item.
