# Who may spend, and who may read the ledger

**The problem.** A review of c481835 found that a gateway with no `tokens.json` let everyone spend, with no limit at all on loopback, and
that anyone could `Audit`. Both came from one habit: a right followed from something being absent.

**Decision.** Every right comes from something that `tokens.json` says. `init` writes `"open": true` there for a local network.

## Where the setting lives

| Option | Result |
|---|---|
| In `config.json`, as first suggested | Not built. A local network that got tokens and then lost the file would be open again, unless `token add` also edited every gateway's `config.json`. A tokens file copied in by hand would skip that |
| Guess from the folder: no authority in `network.json`, and no tokens | Not built. It needs no upgrade step, but an old local network looks the same as one that lost its file |
| In `tokens.json` | Chosen. The write that adds the first token ends it, a loss closes the gateway, and it reloads and reaches new gateways as tokens do. Old local networks need `token open` once |

A file that breaks while the gateway runs leaves the tokens already read in force. Dropping them would stop every shop whenever a copy
was caught half written, and keeping them gives nobody a new right. A gateway with no file still reports ready, or `up` would wait for ever.

## Lookups could list the ledger

I first took `Audit` to be the only call that gives away leaves, and landed that. Then I read the proof format. A proof lists its bucket's
tags, and shows in full every leaf with the asked ID's tag. An ID made up from a bucket's prefix and a listed tag therefore gets that leaf.
On c481835, 60 such lookups with no token gave 60 proofs. At the default 5,000 lookups a second that is up to 430 million leaves a day.

| Option | Why not, or why |
|---|---|
| Require a token for `Lookup` | Any token could still do it, and the explorer and wallets read without one |
| Withhold such proofs | A real state has such a neighbour up to 81 times in 65,536, and could then never be looked up |
| Ask for the owner and source, so that IDs cannot be chosen | It would cost 2^38 hashes a leaf or more, but the released API looks up by ID |
| Hash the payload apart from the ID in a leaf | Changes every stored root |
| Ration them at 1/256 of the caller's rate | Chosen. That is three times what chance needs |

This slows the leak 256 times and does not end it: 20 leaves a second a gateway for all callers without a token, which would be a small
ledger within days. [The review](reviews/safety-fixes.md) then closed it for callers without a token, and found that the third option costs
about a thousand hashes a leaf, not 2^38.
