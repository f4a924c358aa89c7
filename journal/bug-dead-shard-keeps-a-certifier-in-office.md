# A dead shard keeps a certifier in office

This is open. `test/known/dead-shard-keeps-a-certifier-in-office.py` shows it.

**Found by** a model that tested the recovery's fixes.

**How it shows.** After any earlier handover, `certifier replace` refuses while one shard is down, though the archive has that handover's round. A stolen key stays in office. The message advises `archive stop`, after which that shard's recovery needs a backup.

**Cause.** `checkKeptCopies`, which was added so that replacements in turn cannot lose every kept copy, asks only the shard's running replicas how far the archive reaches.

**A likely fix**, not tried: if no replica answers, read the archive from the operator's machine, as `recover` does.
