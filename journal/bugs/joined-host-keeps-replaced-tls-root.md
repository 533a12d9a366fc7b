# Open: a joined host keeps a replaced TLS root

The script of this name shows it. Nothing is lost: `--finish` is refused, and names the host. It was designed, and not built.

**Design.** The answer to a renewal carries `ca.pem`, signed with the key of the member's authority, which a replacement of the root keeps. The holder accepts only a successor of its own root,
so neither a leaked root nor the member alone can move it. It writes both files, and confirms that in a second signed request; only then does the log mark its record.

**Obstacles.** A node never writes its `[tls]` files, which may be read-only. With the root in its data directory, the loss of that directory would lock it out, which today needs no action.
So only operators and viewers could move. They get no trust update, so a command would have to notice the successor in a server's chain, and remember an unsent confirmation.
The log's fold also keeps a record's first root, on every release that reads it.
