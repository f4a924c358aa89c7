# A second reading of links, passes and books

A model that wrote none of it ran an event on a local network from the guide and `keelstone help`, and then read the code. The run issued, claimed, resold, checked in, admitted and closed the books. It killed `issue`, `claim` and `collect` with SIGKILL, and gave files with CRLF, a byte order mark and UTF-16, and links that were folded, cut short or behind an address.

## What broke

| Found by | What happened | Now |
|---|---|---|
| The run | `reports --out` replaced a file of links. Those were issued under a random name that is deleted, so the command could neither write them again nor take them back | `--out` and `--invoice` refuse a file that holds a link |
| The run | `books --out shop-7.txt …` replaced a shop's reports with the table | Refused |
| The run | With a mistyped `--wallet`, `reports` wrote an empty file and `books` credited nobody. Both exited with 0 | The commands that a new wallet cannot do refuse a missing one |
| The run | After an `issue` without `--json`, or repeated into the same `> euro.json`, no command printed the issuer's terms | `voucher terms` |
| Reading | `pay` gave a ticket to any account, unseen. A ticket that is checked in to the wrong group is dead | `pay --account` |
| Reading, then a test | A wallet claimed a link with no chip, and was opened with one. It was told that another wallet was first, and with its store lost the voucher was stranded | The search for the claim tries the seed's key too, in Go and TypeScript |
| Reading, then a test | `SyncWith` restored a batch and left the stamp alone. Another device on that store left the batch out of `Tally` until its own `Sync` | Restoring a batch changes the stamp, in Go |

## What held

- A wallet of d23a4452 shared each store with this one. It kept the batch of links, saw the claimed vouchers and paid with one, and this release then gave the same payment for that invoice. The books were exact. The points below are from reading.
- A claim's last round is 60 after a certified round, and its leaf's round is later than that one. So the 60 rounds that the search tries always include it.
- A pass is a function of one committed payment to an account, which has no goods and whose payee is no key. So its ticket is dead, and it names one group.
- A marker that is lost, or that an earlier release never wrote, allows a second payment of a bill. The guard still lets only one commit.

## Not reached

- A batch whose writer dies before the stamp, or which TypeScript restores, is missing from another device's `Unredeemed` until that device syncs or meets one of its serials. No credit is wrong for it. [Since fixed](../bugs/tally-misses-a-batch-in-its-store.md).
- A claim into a chip is `ErrClaimed` on the wallet's other devices. The leaf has only the deal's hash, so they cannot tell it from a stranger's. [They now ask the store](../bugs/chips-claim-looks-like-a-strangers.md).
- `admit` takes any pass of its issuer for its group, whatever the text in `--terms`, as each seat has its own text. Two events that name a group alike admit each other's passes.
