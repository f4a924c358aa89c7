# Requests wait for the saved round

## The problem

A client's saved round is its only way to notice a network that went back while it was closed. Both SDKs gave the read 2 s, went on without it, and took any error for "nothing saved". A tester (a model) put a real network back and failed that one read with EIO. `keelstone spend` printed `certified` for a second payload, and saved the other chain's round over the true one. A read of 8 s gave the same answer. We had believed that this needed a phone with no HTTPS.

## The options

| Option | Result |
|---|---|
| Take the round late, and link later answers to it | What we had. [Three fixes](bugs/slow-saved-round-is-dropped.md) each left a hole, as answers before the read ends are unchecked |
| Send at once, and hold the answer back until the read ends | Not built. The request cannot name the round, so the link takes a call over HTTPS, which some phones lack. And the spend is already on the wrong chain |
| **Wait, and then send** | The first request names the round. The late path and its four states are deleted |

The cost is that a store which hangs stops payments, as a record of sends that hangs already could.

## The rules

- Every call waits, reads and `Status` too. So no round is held before the read succeeds, and "never save after a failed read" needs no flag. A save also reads first, for the sake of other processes, and now skips the write if that read fails. It also [links another process's round](reviews/wallets-second-reading.md) before it replaces that.
- A stream waits as it opens, so Go's path for each request on it is unchanged.
- A read that outlasts its call still counts when it ends. Otherwise a store that always takes 20 s would never be read. The next call starts another read, up to 16 at once in Go and two in TypeScript, where each may hold one of Node's four threads.
- **A damaged file stops calls too.** It used to be ignored and replaced, which turns one flipped bit into the same wrong answer. The error says what to delete. A folder replaces the file atomically, so a crash causes no damage.
- A round of a finished epoch is no damage, even if its votes no longer verify. Operators who go on from a backup make just such files.
- Go's `New` no longer waits, or a command would take 2 s more than its timeout. `Verifier` waits out those 2 s instead, for offline callers that want the saved handovers.

## One timeout

Go gave the record the whole timeout, or 4 s, and the tries another. TypeScript gave the tries at least half. Both then waited up to 2 s to remove an entry. All of these now share one deadline. A folder starts its marks after half the timeout if that is under 2 s, so a short call still gets past a file that hangs. Go's `Close` waits for a removal that its request had no time for.

## Checks that this overrules

- `hung-record-blocks-a-go-spend.py` hangs every file of the record, the saved round too, and wants the spend certified. The spend now ends *unknown* within its timeout, with nothing sent. Its control, which hangs only the files of sends, still holds.
- The tests of the late path, in both SDKs, and those that a damaged round is replaced. `TestNothingIsSentOrSavedUntilTheSavedRoundHasBeenRead` and its neighbours take their place.

## What is left

Two processes that share a folder compare only round numbers when they save. One that has run since before the network went back, and holds a round from before the cut, can replace the other's evidence once the new chain is longer.
