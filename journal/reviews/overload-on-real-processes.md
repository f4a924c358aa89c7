# Overload, tried on real processes

A tester who wrote none of the changes to catching up, admission, retries or the held round recorded clients under faults and surges, and had the promise checker judge the record. It found one wrong answer, one regression in service and one eased target. All three are fixed. No spend was lost, rebound or expired after its acceptance, and no proof was wrong.

Each network had two processors, and its clients two more, on a machine whose load average was 45 to 390. Data was in memory. So this says nothing of speed. The last runs were on 2c027241.

## What was promised

The brief's five promises, and these of [the guarantees](../../docs/guarantees.md): *refused* is never said of a spend that may get certified, a forgery changes no owner's outcome, *unspent* is current, and an accepted spend has its outcome by its deadline.

## The fault harness

With six wallets on bad links, at 300 spends a second. The scenarios were drawn from those of certification, three certifiers, leaders, gateways, and old and empty disks.

| Commit | Seed | Faults | Spends | Result |
|---|---|---|---|---|
| 291089c7 | 77120931 | 24 | 64,523 | Clean |
| 23d3f864 | 4410877 | 20 | 62,512 | Clean |
| 0e025b60 | 93015562 | 20 | 56,525 | Clean |
| 2c027241 | 60271144 | 10 | 33,855 | Clean |

## Surges with faults

Thirteen networks of one or two shards took 8.2 million spends and 1.8 million lookups. Each had WebSocket and gRPC streams, HTTPS calls, phones by datagram, rivals and impatient clients. All but the first had Go wallets, half of them with a record of sends. Those sent forged copies of their own spends just before, with and after each: about 31,000 in all, and none was taken or got its owner refused as invalid.

The faults were failed certification and three frozen or killed certifiers, for 2 to 10 s; slow certification; killed leaders and gateways; old and empty disks; and up to 27,000 forgeries a second. A network carried 14,000 to 20,000 spends a second. The checker read each tree back and rebuilt its root. It trusted the signatures of bench's ordinary spends, and the largest loads recorded no proofs.

| Commit | Surge, a second | Spends | Broken rules |
|---|---|---|---|
| 291089c7 | 20,000 | 428,405 | None |
| 291089c7 | 16,000 | 292,338 | None |
| 23d3f864 | 25,000 | 806,379 | 1 `unsettled`, a false alarm |
| 23d3f864 | None | 32,943 | None, but a third was refused needlessly |
| 278c21f6 | 20,000 | 601,298 | 3 `unsettled`, false alarms |
| 5d206d22 | 45,000 | 1,517,582 | **4 `denied`**, 14,812 `unsettled` |
| 5d206d22 | Forgeries only | 406,969 | 1 `unsettled`, a false alarm |
| 738c8303, with the fix | 45,000 | 1,516,353 | 27,808 `unsettled` |
| The same | 16,000 | 344,428 | 1 `unsettled`, a false alarm |
| 0e025b60 | None | 12,008 | 2 `unsettled`, while no gateway ran |
| 0e025b60 | 45,000 | 1,254,909 | 2,008 `unsettled` |
| 2c027241 | 30,000 | 556,519 | 3 `unsettled`: proofs 7 s late, after both gateways were killed |
| 2c027241 | 20,000 | 446,649 | 2 `unsettled`, false alarms |

No new spend was accepted while three certifiers were down, from 1 s after a kill or 2 s after a freeze.

In the run with no surge on 0e025b60, rounds took 100 ms. Each of 240 wallets held a round that was some 100 to 300 old when both gateways restarted. All 240 then had a spend certified, a third of them by datagram alone.

## Found

### A spend was refused after its copy was certified

[Fixed](../bugs/a-waiting-spend-is-refused-after-its-copy-is-certified.md) in both SDKs. It showed in one run, so the clean runs since show less than its unit test does.

### A pause got a light load refused

Three certifiers were killed for 10 s, at 1,000 spends a second on two shards, and clients waited for up to 30 s. The fifth release certified all 23,000. The new code refused 11,088 and 11,503 as *overloaded*, new spends among them for 3 s afterwards. It took the waiting clients for a flood, since a quiet shard's usual rate is far below its capacity. Without the rule for storms 2,626 were refused. That rule is gone, waits now count from the end of a silence, and on 2c027241 every second of the same fault was at least 99% certified.

### Accepted spends with no outcome in time

At 45,000 a second, with a leader killed and three certifiers frozen, 1 to 9% of accepted spends broke `unsettled`. Most of their clients gave up with *unknown*. The checker found none that had missed its deadline: it was the proof that was late or missing. The fifth release had 8% in the same case. The rule is a known issue, but its row speaks only of a shard that is down, and here the processors were starved. Recovery varied too much between runs to compare the two releases. A cause has since been [found and fixed](../bugs/spends-refused-in-a-pause-skip-admission.md).

### The checker's false alarm

A retry that is sent after its deadline can be answered at once with the old acceptance, if a gateway kept that for a client who hung up. `checkSettled` counts this as a late proof. It should count from the request's start if that is later. It is left, as the rule is only counted for now. Five of the eight alarms were traced to such a retry. The other three vanished when a copy of the checker left out requests that took under 1.5 s.

## The tests' strictness

| Change | Verdict |
|---|---|
| The checker requires that every *unspent* is current (3154a5ec) | Stricter. Whoever held the round that bound a state held one after the proof's |
| `surge-on-slow-disks` was listed as a known miss on seed 1 (84a12987) | **Eased.** It missed by 0.465%, on one seed of 12, and the fifth release passed all 12. It is required again, and passes five seeds |
| `slower-split` and `very-slow-disks` lost a bound | Stricter. Each bound capped a known miss that is now required at zero |
| `TestAStreamOnANarrowLinkIsRefusedSoonAndAlone` waits 30 ms, and not 10 | Looser by the 20 ms that a lookup may now wait for the seats |
| `TestAGatewayRefusesTheShareThatTheLeaderNames` allows 900 to 1,100 of 2,000 | Looser than every second one, as the choice is now random |
| `TestAGatewayWhoseLinkIsSlowAdmitsLess` is reversed, and the admission's tests are rewritten | They follow a new design, so their limits cannot be compared |
| The tests of a full link are seeded | The same limits. A seed that fails is a new known issue |
| `TestNodesTakeTheWordOfAnotherUser` gives one word, and not two (88974c26) | The same outcome is required. It passed ten times of ten |

Reading the changes to the shard, the gateway, the clients, a restored seat's doubt, hashing, parity and encoding showed no further fault.

## Not tried

Tokens, so fair shares between callers were only read. TypeScript under load. Real disks. A surge of four times the capacity: the highest was two to three.
