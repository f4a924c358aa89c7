# Under `sudo`, settings, keys and data were read through any link

**Found by** the author of [the rule for root's writes](sudo-gives-keys-and-folders-to-root.md), a model, who listed it as a limit.

**How it showed.** A folder's owner put a link to a file of root's in place of `node.key`, `config.json` or `data`. Root's `checker approve` signed with that key, `backup` copied what the link led to, and so on.

**Cause.** The rule covered writes, and one file that is copied.

**Fix.** Root's commands open settings, keys, rosters, data, backups and an archive's objects by the same rule. The kernel's own links, as behind `/dev/stdin`, lead to things with no path, so it follows those itself, and the owner is checked as before.

**Tests.** `TestRootReadsNothingOfItsOwnThroughAUsersLink`, which needs root, failed before. `TestAPipeOpensByItsPath` keeps pipes working.

**Cost.** A few system calls for each name in a path that root reads, not measured. A user's innocent link to a file of root's, such as a certificate, is refused until the link is root's. The message says so.

**Left as it is.**

- A node that root restores under a user's folder is that user's, key and all. That is [how a service's node is restored](sudo-restore-into-a-new-folder.md), and root names the folder. No link of a user's can send it there from a folder that is not that user's.
- `up` and `node` run as whoever starts them, and follow links as any program does. The manual now says so.
- `check` still opens a gateway's certificate and key directly, only to say whether they match.
