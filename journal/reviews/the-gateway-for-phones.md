# Review of the gateway's outbox, its split, and bundles

A second reader went through the outbox, the pace, the forecast, the key schedule, the split of
`internal/gateway` and the charge for a bundle. Every test ran on a simulated clock; nothing was timed.

## What broke

| Fault | Fix |
|---|---|
| A proof was sent twice if it came while its notice still waited for a writer, as it may when the writers are behind | A writer skips an exchange whose final answer has gone |
| A proof was kept for 2 s from when it *came*. One that waited that long in the outbox (long rounds), or whose phone had been told to wait up to 5 s (a late round), was gone when the phone asked again | It is kept for 2 s after it left, or after the phone's wait ends |
| A proof too long for an address without a cookie draws a Retry. The phone's answer counted as a lost proof, and slowed the pace for all | Only a proof that left counts |
| Under overload, each state of a bundle drew its own lot, after the caller had paid for all | One lot for the bundle, drawn before it pays |

With one lot, a flood of bundles could outrun the admitted rate, since the controller forgets what is
charged more than 200 ms ahead. So the rest of a bundle is charged beyond that bound, by at most 126 ms.
If the rest is not charged at all, 325,696 lookups get in during 10 s at a rate of 500 a second.
States that are looked up again because a round passed are neither judged nor charged again.

## What held

- The race detector found nothing in the gateway's packages.
- With rounds of 50 ms, 1 s and 1 m, and four late rounds on top of each other, no proof was held for
  over 0.6 of a round. Admission calls a whole round an overload.
- By reading: no path leaves the outbox with proofs and no timer; another port gets only a Retry until it
  shows a cookie; the key schedule follows RFC 9180; a forecast only changes when a phone asks again.

## Tests

The tests for a changed port, junk from many ports, a narrow link, an expired token, a device's bundle and
unasked answers are new. Those for junk, the narrow link and unasked answers were seen to fail with their
fixes taken out. The narrow link's p99 is then 6.3 s.

- The split of the test of admission's signs left `Gateway.load` unchecked: swapping its two waits failed
  no test of the top package. It has a test again.
- `TestAStallIsNoBacklog` now checks both sides of the threshold.
- The test of a socket full of junk now also has a phone get its proof.
- Seed 90000396 fails without `excuseShardsThatFellFirst`, and wrongly: three certifiers were down from
  4.4 s to 6.6 s, and the shard fell at 5.8 s. The excuse covers only a round that closed without a quorum,
  for a shard that fell before that round was certified. It stays.

## Left, all found by reading

- The pace starts at 500 proofs a second and gains 8% a round at most. A gateway with 300 phones a second
  spreads its first rounds over 0.6 s, and needs half a minute to reach 50 ms. The oldest proofs go first.
- The pace's floor takes a round's proofs as a second's. With rounds of a minute, each round after the first
  leaves within 0.6 s, whatever the link carries.
- Older spends whose proofs come in mid-round, as after a shard's election, go ahead of those that wait.
  These may then be held beyond 0.6 of a round.
- While the pace holds proofs for long, admission sees a strain of up to 0.6. That sets no limit, but one
  that is already set rises more slowly.
