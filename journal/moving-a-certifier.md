# Replacing a site, and moving a certifier with its key

## The problem

Rebuilding a lost site by hand took about 37 steps and six rosters: two `move`, `gateway add`, `gateway remove` and two `certifier replace`. A certifier could not change its address and keep its key, so key backups were of no use. Two new keys cost two epochs, which is all the margin that a stored proof has.

`keelstone replace` now signs one roster for everything that is lost. Replicas, gateways and checkers were easy. They keep their names and get new keys, so the handshake refuses an old one, and to its shard a new replica is one that lost its disk. An old replica that reaches only nodes with the old roster can lead or mark only through five seats, and marks bind its successor as they bind any empty disk. An old gateway can at worst lie, which clients already allow for.

The certifier is the hard part.

## Why a move is dangerous

A site that looks destroyed may only be cut off. Call the old instance O and the new one N. O is honest, has intact data, and does not know of the move. With liars L1 and L2, and honest seats H1 to H4, there are two quorums with no honest process in common:

    O  L1 L2 H1 H2
    N  L1 L2 H3 H4

No sequencer has to lie for that to do harm. While the second group certifies rounds, a gateway collects five confirmations from the first, and a client accepts *unspent* for a spent state. The client knows only the seat's key.

## Options

Only the last was built. The others fail on paper, by the executions given.

| Option | Why not |
|---|---|
| Peers refuse O's connections | My first plan. It binds only nodes that have the new roster. The gateway above has the old one, or lies. It is kept, because it makes O stop, but safety does not rest on it |
| Put the instances into each ballot, so that O and N never vote in one | It needs no clocks, and protects rounds. But marks and confirmations have no ballot, and clients could not tell instances apart without a new format |
| A handover to the same committee | O learns the handover from a liar, finds its key seated, and goes on. It also costs an epoch |
| Ask four peers before each signature | One more round trip in every phase |
| **A lease from four peers** | Covers everything that a seat signs with one check, and changes no format. It assumes that clocks run at nearly one rate |

## The rules

They are in `internal/certifier/tenure`. The roster gives each certifier an *instance* number, which a move raises.

1. A certifier signs only while four other sitting seats have each granted a request that it sent in the last 20 s.
2. A seat whose operator has approved a move grants nothing to a certifier whose roster lacks that move.
3. It admits N once 25 s have passed since its last such grant, or since its own start, and only if it is admitted itself.
4. N signs nothing until five other sitting seats have admitted it. Only then does it begin the catch-up of a seat with lost data.

## The argument

**O has stopped before N starts.** Take any running instance whose roster lacks an admitted move, and the earliest such move. Its five admitters were the instances that this roster lists, since rosters form one chain, and only admitted instances admit. At least three are honest. By rule 3 their grants to this instance have run out, and by rule 2 they give no more. That leaves three of its six peers, and rule 1 needs four. O's roster lacks O's own move, or O would have stopped. Nothing here depends on who hears O, or on O learning anything.

**So the seat is one certifier that lost its disk.** O's signatures all come before N's first, as if one process had crashed and come back empty. One that is still on its way is a delayed message, as after any crash. N counts no peer's answer from before its admission, since O may have signed more since. Its data is never taken for intact: an unadmitted instance deletes its stamp, so even O's own disk counts as a copy.

**That case is already safe beside two liars:** see [a restored seat beside two liars](a-restored-seat-beside-two-liars.md). N merges five seats' locks and marks, serves a shard only after a fifth intact peer or every replica has answered, and confirms nothing until it holds a lock that was recorded since its start. It inherits that entry's limit: until then, two liars *and* a lying sequencer are too many. Without the lease the seat would be a third fault for as long as O's disk existed.

## Wrong guesses

- **That rule 2 need only look at the asker's own seat.** Let seat 1 miss the move of seat 0, and later move itself. Its old instance then gets grants from old seat 0, both liars, and one honest seat that missed the second move. So a request carries all seven numbers.
- **That two seats of one site may admit each other.** Each then needs only two honest approvers, and the two old instances keep each other signing.
- **That a long-dead instance need not be waited for.** I wrote that test, and it failed. Grants to *other* seats on the old roster count too, so the 25 s run from the roster. People take longer than that to copy folders.
- **That the number can count the moves.** An operator's folder from a backup would give one out twice, and old approvals would admit a second process. It is the time of the move.
- **That approvals can simply be final.** A rotation undoes a thief's move. Had the approvers then refused every roster without it, all seats would have lost their leases. Now only that seat is affected, and a rotation keeps a move whose certifier has been admitted.

## What it costs

Each certifier sends six requests every 2.5 s, so the committee has 34 more small messages a second, with no signature or sync. None is on a round's path.

At first a certifier had to reach four peers itself, so with two seats down, a lasting cut between two of the other five paused rounds. Grants now [go through the candidates too](reviews/leases.md#a-lease-without-links-between-seats).

## Limits

- A lease ends by the monotonic or the wall clock, whichever is first. An instance whose clocks both stand still, or run over a fifth slow, is like a snapshot that is put back: it counts as one of the two faults, for up to 20 s of its time.
- An approver whose whole folder went back to before the move forgot rule 2. That was first left as a limit, and [is now fixed](bugs/restored-approver-revives-a-moved-certifier.md).
- The network's operator writes N's folder. If it gave N the old number, N would be a plain second copy, which no rule can see. The page for certifiers' operators tells them to look.
- Only admitted seats admit. If three moved seats all lose `admitted.json`, none can return, so `--only-instance` lets a seat's own operator state that the old machine is destroyed. Whoever holds a key could always run it anywhere, so this gives away nothing.

## Evidence

The simulation's theme 55 moves an honest seat beside two liars who grant anything. O keeps running, with an honest seat and the gateway on the old roster. Once N signs, the network is divided into the two quorums above.

| Build | Result |
|---|---|
| As it is | 300 of 300 seeds pass |
| Only the refused connections: O signs without a lease | A client gets a stale *unspent* in 14 of 40 seeds |

The theme also fails as soon as O signs after N has, a check that was off for the second row. That catches four planted bugs within 12 seeds each. Three more, in the rules for approvals, need two moves or a missing approver, and the package's own tests catch them.

On real processes, `go run ./test/faults --sites --archive --rate 1000 --only is-replaced` killed and replaced each of four sites in turn, 30 ms apart, until no original node was left. It then restarted the old certifiers and replicas, which all stopped as retired. In that one run, on four shared cores, none of 259,450 spends was refused, the longest wait was 2.8 s, and the promise checker and a mirror passed.

Two mistakes showed only on real processes. `up` knew a folder by its key, and so never started a moved certifier. And a replaced gateway got a new port, which left it out of reach of clients with the old network file. It now keeps its port.
