# What a record can vouch for

## The problem

*Refused* and *expired* both tell a wallet that nothing which it sent is still on its way. Two wrong answers had that one cause.

- A try was lost with its connection. A second expired, and the first then arrived and was logged.
- A restored wallet started an empty record, which showed no earlier send. It heard *refused* of a spend that was then certified.

## Expired

| Option | Result |
|---|---|
| Sign the newest round plus 19 by default | Not built. The SDKs are given signed spends and hold no keys, and scans and vouchers sign ahead, so it would cover only the command line. A clock's estimate of the round is wrong after any pause, and too high an estimate silently loses the guard. A verified round costs a round trip before each payment. It also says nothing of an earlier signature of the same payment |
| An unsigned last round in the request, which honest nodes obey | Not built. It needs the same estimate, and a new field on every carrier |
| *Unknown* after any lost try of this call | [Tried before](bugs/other-try-revives-an-expired-spend.md#a-try-that-was-lost). It misses earlier calls |
| **Account for every try, or use a last round that the caller signed** | Chosen. Nothing on the wire changes, and no clock is read |

A try is accounted for by a refusal, an answer or an acceptance. At first only the request's first acceptance counted. An end-to-end test then heard *unknown* of an ordinary expiry: its rounds were held past a try's time limit, and the next try was accepted too. Over HTTPS, which brings no early acceptance, a second try that outlasts its limit is still stray. The client's memory covers earlier calls, and the record earlier runs. A clean expiry removes its entry, and that of the `Submit` before it, so a spend can expire twice.

I had expected repeated datagrams to spoil this, as a spend that waits ten rounds always repeats. They do not: a gateway passes a Request on once, and takes none 5 s after its stamp.

A last round under the deadline plus ten needs no accounts. A leader that has not applied the deadline joins a late try to the entry that is expiring, and one that has finds it too late. The tests try both sides of that bound.

**The cost.** A client with no record that vouches, no `NewSpends` and no such last round now hears *unknown*, marked unproven, where it heard *expired*. It cannot know what an earlier run sent. The advice is the same: send it again. Gates and vouchers already treat the two alike. In Go the result keeps its proof, so the fault checker can still see that the network answered in time.

## The record

| Option | Why not |
|---|---|
| Only `keygen` makes a folder that vouches | It says nothing for the SDKs, for a second key in that folder, or for a backup of the folder |
| A file or a new method for each key | Wallets use a key for each voucher, and every custom store would have to change |
| **A key's birth is one more entry** | Chosen. No format or interface changes, and it is asked in the same `Has` |

A backup of the record is as dangerous as none, since it has the birth and lacks later sends. So in a folder, the birth's hash includes the change time of an empty file, which a copy cannot keep. An inode number would not do, as a restore often gets the same one. A move keeps the time. `chmod -R` does not, which errs towards *unknown*.

**Records of earlier releases open whole, and vouch for nothing.** Their entries and saved rounds still count. But those releases started an empty record for any key, so no such folder can show that it is not a restored wallet's.

## What is left

A disk that goes back to a snapshot keeps change times, and so does a restore in place that skips the unchanged `origin`. A custom store has no origin. A key that is copied while its original stays in use is invisible to the original's record. No client can see any of these, so the guide says what to do.
