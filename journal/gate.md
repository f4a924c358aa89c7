# Admitting a ticket once

**Problem.** A spend is safe to repeat, so it is *certified* every time. The TypeScript SDK's first example spent a ticket
to the fixed payload "used at gate 3", and 100 of 100 rescanned tickets came back *certified*.

**Decision.** Each scan records a new random payload and then sends it. The gate opens for whoever deletes the record of
the payload that the proof shows, whether the outcome was *certified* or *conflict*.

## Options

Only the last was built. The others fail on paper.

| Option | Fails when |
|---|---|
| A random payload for each scan, and admit on *certified* | The first scan times out and is certified. The next conflicts, and the holder is locked out |
| A fixed payload, and admit if the round is recent | A copy is shown within the same second |
| A payload for each gate, and a list of tickets admitted | The list grows for ever, and losing it admits every ticket again |
| Save the signed spend under its state ID, resend it, and delete it on admission | Two scans load one spend, the first deletes it, a third saves a new one, and the second deletes that and admits too. It needs compare-and-delete |
| A set of unfinished payloads | Losing the set locks out only the unfinished scans, and admits nobody twice |

The set needs only an insert and a delete that says whether it deleted, which a folder and any database have.

Three details close holes:

- A record has the state ID too. Payloads are public, so a holder could bind a second ticket to an unfinished scan's.
- The gate checks the signature itself. Otherwise someone without the key could finish the holder's scan, if a gateway
  answered the forged spend with the state's proof.
- The payload starts with the gate's name. A gate with other records cannot know whether the first one opened, so it must
  stay shut, but it can say where to go.

## Evidence

Both SDKs run five cases of 100 tickets each on a real network: rescans, four copies at once, timeouts, a gate that fails
between the proof and the deletion and is started afresh, and shared records. Every ticket was admitted once. In the
timeout case, 51 of Go's 100 and 50 of TypeScript's were certified after the gate had given up. The first option would
have locked those out.

## What it cannot do

Deleting the record and opening the door are two acts. A gate that dies between them has used the ticket; in the other
order it could admit twice. See [the crash](bugs/gate-crash-uses-up-ticket.md) and [the restore](bugs/restored-gate-admits-twice.md) for what was done later.
