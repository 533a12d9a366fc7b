# `config_not_saved` outlasted a full disk

A model tester filled a standby's disk while the active CA changed a ROA. The critical alarm stayed after space was freed.

**Cause.** Nothing repeated a failed write of `applied.json`. **Fix.** It is repeated each second. **Test.** The script of this name.
