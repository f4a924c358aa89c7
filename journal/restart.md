# Restarting a shard's log

A shard that had lost its three disks stayed paused even when restored to the newest certified root: certifiers held marks that
no log reached, which is exactly what marks are for. Something had to let a new log outrank them, without letting a
mistaken operator, or a round still in flight, lose leaves that a client holds a proof of.

## What was taken

The restart is a field of the roster. The sequencer treats it as a slice with no leaves whose cut is far above the old log.
New replicas refuse to load any round before that one. Their log then starts after the cut, as it does after any copy, and
outranks every mark. So elections, Raft, the ledger and the ballot rules did not change at all.

For shard 0 the command runs the ordinary sequencer, with a stand-in for the log and a test of each locked round's leaves.

| Option | Verdict |
|---|---|
| A second signed statement, stored by certifiers | No. The roster is already signed, synced before use, gossiped, and the only way to change keys |
| Certifiers fence first, on the operator's request, and the roster carries five receipts | No. If three fence and the shard comes back, it can neither mark nor ever look silent |
| New replicas of shard 0 sequence, with locked rounds that no log holds | No. The ledger would have to build rounds from loose leaves, and only the command knows which leaves exist for *other* lost shards |
| The ledger steps over the restart round | No. Its log would be rebased before its tree was durable. Loading afresh costs nothing, as the disk is new |
| Voters refuse a header whose restart they do not honour | No. A lying sequencer can name any cut anyway, and liars who honour and then do not vote would fail attempts. They say so in their replies, and the sequencer counts five |
| Ask for the highest mark's index | No. A former key can sign any index. The restart adds 2^32 to the certified cut's index, and 2,048 to the term |

The change of keys makes the silence come true by itself. So what protects a live shard is the look before anything is signed.
The certifiers' own check only makes sure that the old log has stopped, and that it did not go on in a term that the operator never saw.

## What the design page missed

- **Certificates.** Shard 0's log was the only sure copy of a round's certificate, and once later rounds are locked it cannot be made again.
  Each Commit now carries the last three (about 25 KB to each certifier a round). Without that, the simulation stalls within 27 seeds.
- **Silence is not enough for other shards.** If rounds were paused too, a prepared round with the lost shard's leaves is certified
  after the operator has checked. The look waits for eight rounds as well. Without that, seed 73 of the theme fails.

## What the simulation found

- The restart round was also a handover, and the command died having told one certifier. The next run saw nothing left to do, and waited for
  five to know it. It now repeats the newest round too, and not only those in its own file.
- Marks that were 3 s late made a destroyed shard look alive. A look now gives up only after 6 s of marks.
- A shard lost in the round of its birth may be named only by a lock. A restart of it could wait for ever if that lock were passed over,
  so it is refused, and recovered after the others.
- A shard was lost in the round that split it. Its new replicas read their own range from the archive, failed on the ceded one because the
  archive was not complete yet, and then started without it. Only peers were asked after that, so the child never got its last leaves.
  A replica at the start of a new log now loads only with its ceded ranges.
- The whole committee lost power just after the command had finished. A certifier stores its newest round only with its next vote, so all forgot
  the restart, and there was no sequencer to certify it again. A certifier now syncs before it tells the operator what it knows.
- After a minute's pause a burst of costly spends left a rate-limited shard in debt for up to 16 s. That was first taken for the check's mistake. The door now [bounds its debt](promise-check.md#checks-that-their-authors-had-changed).

## What a review found

- The first plan looked only at marks. But a certifier promises a ballot on one key's word, with no mark, so a replica that had opened one in term 5,000
  outbid the operator for ever. The restart now lies above the claims too. A far claim that only one seat holds, under a former key, counts at the second try.
- A lying leader can have any cut certified, and the plan then wrapped around. The look now refuses. Bounding offers in the sequencer was set aside:
  it would shut out a log that an earlier release left past the ceiling, and would not bind a lying sequencer.

## What is left

- A locked round whose leaves exist nowhere stops shard 0's restart unless five certifiers answer without it. It may be certified, so that is right.
- While shard 0 lives, rounds in flight are certified whether or not their leaves survive. The checkers' copies are all that covers them.
- Shard 0's log is what made a third restored certifier safe. For the rounds in flight when it is lost, the limit is two.
- The simulation fills the archive from its model, so it runs the replicas' restore and not the command's rescue.
