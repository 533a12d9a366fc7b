# Commands that root ran left files that the daemons could not read

Bug 427. A model tester ran the daemons as a service user, and `tls issue`, `repo status --config` and `repo recover` as root. Each exited with 0,
and the node's next start failed. A CA could not read `tls-authority.json` either.

Cause: a file is replaced by a new one, which belongs to the writer. Only the edits of a configuration restored the owner.

Fix: `durable.WriteFile` keeps the owner of a file that root replaces. The offline `repo` commands give the files of a data directory to its owner.
Other new files still belong to root: taking the directory's owner would hand a new key or backup to whoever owns the output directory. The guide
says to run those commands as the service user.

Tests: `TestFileThatRootReplacesKeepsItsOwner`, `TestOfflineCommandsOfRootLeaveFilesToTheDirectoryOwner`. Both need root.

Cost: two system calls for each replaced file of a process that runs as root.
