# One page for each task

**The problem.** A review found that the operators' pages mixed procedures, rules and exceptions in single paragraphs, in words of our own. They also led with copied folders, although machines now join. There was no procedure for the loss of every disk.

**What we chose.** Each task has a page with what you need, numbered commands, real output, and what can go wrong. Tables went to the reference, and reasons to the design guide.

| Option | Why not |
|---|---|
| Keep fifteen long pages, and only reword them | A reader in an outage must still find five steps among a page of exceptions |
| One runbook with every procedure | It was the longest page, and programs' messages could only name a heading in it. They now name a file |
| Show only local networks, which a reader can copy and run | It hides `sudo`, machines and who runs what. Pages show joined machines, and say how a local network differs |

**The cost.** We expected the whole to get shorter. Without commands and output, the same facts went from 24,200 words to 28,700. The short sentences had left out their subjects and reasons, and 47 pages each say what they need.

**What running the commands found.**

- With two replicas of three dead, a repair takes 25 s longer than the manual implied. It waits out a leader that may be behind a partition.
- After the loss of every disk, `recover` needs `--hosts` with new names, since the old machines' services are gone. No token can be added until a gateway's machine has joined again.
- `sudo keelstone resume /var/lib/keelstone/aggregator-*` cannot work, as the user's shell may not list that folder.
- Restored certifiers do not take the archive's last round if it has no subtree roots, and `recover` then refuses. An idle round takes those from an earlier one, so we saw this only in a network that had never certified a spend and was under 16 rounds old. It was [fixed later](reviews/a-newcomer-follows-the-manual.md#a-last-round-with-no-roots).
