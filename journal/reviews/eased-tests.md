# Review of tests that had become less strict

A model that wrote none of the changes read what had been removed or changed in the tests since 87f357c.

**Made strict again.**

- `faults --strict --sick` had dropped its bound on *unknown* for the whole run, as some clients hang up on purpose. The checker now counts theirs apart.
- TypeScript's test of a spend that is sent again had kept only the case that ends *unknown*. It has the true expiry too, as Go's has.
- The command line's *needs refresh* after a replacement was played only if two seats happened to be late. The test now cuts a proof down to five votes.
- The end-to-end tests counted the checker's known rules and printed nothing. They now say so, and fail by them with `-strict`.
- Hung disks could lose any share of spends in the simulated load. They have ceilings now. `very-slow-disks` had left the known issues, but still misses on two seeds of five.

**Right as they were.** The replacements that follow a fix require the opposite of the bug, or the same by another way: no timer ends a cold
start's wait, an expiry is dated by its own request, nothing kept is forgotten at a bound, and the operator's word goes to running nodes.
The unseeded `bench` in a pause may have one *unknown* for each retry, since [that is the true answer](../bugs/rival-makes-refused-spend-unknown.md).

**Still loose.** A known miss of the simulated load that names no seeds excuses every seed, and those of refusals and waits have no ceiling, so they can grow unseen.
`faults --strict` is expected to fail in two scenarios, and any failure there passes for the known one.

## A second review

Another model, which wrote none of them either, read every test that was changed between c6ca87f and 53a62d2d. It did not rerun the deleted scripts, but for the one below.

**Made strict again.**

- `TestRivalsDelayAnElectionLittle` had switched followers' vetting off (8a993f41), and said only that it would draw on the seed. With it on, *uneven links* takes
  901 ms against a limit of 900. That is the draws and not the product: 400 seeds give 894 ms with it, and 883 without. Now only the warm-up does without it. The elections vet, on the same seeds and limits.
- `short-rounds-and-slow-syncs-expire-spends` was deleted (836704b6) once no *accepted* spend expired, but the promise is of any spend. It is back, and counts all: 3 of 800 expired, and none in its control.

**Right as they were.**

| Change | Why it stands |
|---|---|
| The rest of 8a993f41 | It waits for a round that a proof overtook, and slows the sync and not the new job before it. No limit moved |
| The slow copy's script has 2 Mbit/s, not 4 (d4ebcf6e) | The 4 are now its control, with the same 135 s |
| Tests of the hold use one replica and a hung disk (8bdfd0d0) | They were new, and gained a bound. `very-slow-disks` lost its ceiling there, and 7df73df6 put it back |
| A miss of `slow-committee-in-400-mib` moved from seed 4 to 5 (7df73df6) | It is still one seed of five: 97.7% certified, where seed 4 had 85%. Five seeds of it, and of six other scenarios, miss just what is listed |
| `forgeries` may miss its refusals' p99 on seed 5 (aac17cea) | The miss is not new, though it was not listed. Of seeds 1 to 16, c6ca87f misses on 2 and 7, and 53a62d2d on 5, 6 and 16 |
| A busy gateway's tests add a crowd (3fb7d208) | A few newcomers are now let in on purpose. A new test requires that, and an open one has the crowd |
| A queue's test sets `RoundsUsed` (1d6e81c8) | It follows the narrower rule. `weak-certifiers` still meets every target on five seeds |
| The seats lose their copies before a recovery must refuse (80ae5ab6), and two headers are spoiled, not one | The old damage is now mended, which new tests require |
| `resume` is no longer required to name every node (03fb1185) | The last may be vouched for by then. The command's exit code is checked, and so is what the nodes do next |
| A payment that is signed again with a nearer last round joins the first | The old refusal was the bug. Another payload is still refused |
| 3313e0cd, 5f3f6182, e63cd880 | They only add, or follow the code in planted bugs |

**Still loose.** `forgeries` and `slower-split` have new targets that every seed may miss, and the second has no ceiling.
