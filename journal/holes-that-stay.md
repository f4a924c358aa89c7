# Holes that stay, and why

A model went through every security fault that the journal admits. These have no fix. The reasons are arguments, and nothing was built for them.

## A proof of *unspent* opens its neighbours

A certified root commits to three things about a leaf: its bucket, its tag, and H(0x10 ‖ ID ‖ payload ‖ round). Take a leaf with the bucket and tag of the ID that is asked about. Only its hash can show that it has another ID, and a verifier can check a hash only from all of its input. SHA-256's middle state hides too little, as the ID shares a block with 31 bytes of the payload. So every sound proof opens that leaf, short of a zero-knowledge proof of SHA-256.

| Way out | Why not |
|---|---|
| Withhold such proofs | Up to one real state in 800 could never be shown unspent, and its deal would be frozen. A proof of *spent* opens the same neighbours |
| Ask for the owner and source, so that IDs cannot be made up | Every released lookup has only the ID. A caller could still grind sources, and sees a leaf by chance in 800 |
| Hash the ID apart within the leaf | Every root changes, so no stored proof, archive or released verifier would agree with a later round |

The [ration](gateway-access.md) stays, and so does `TestOpenALookupShowsNoOtherState`. A leaf is two hashes and a round.

## A forger makes signature checks dearer

A batch is cheap only while all of it is true, and a forgery looks like any spend until it is checked. A forger who [cannot be told from other callers](forgers-apart.md) therefore takes that discount away. It can do little more: the search costs within a sixth of checking each signature alone. That is a matter of capacity, which the forger's own rate could use up as well, and no answer changes.

## Devices' quotas are forgiven past about 20,000 new devices a second

Bounded memory [cannot keep every device's debt](bugs/slow-device-escapes-its-quota.md). A full table must forgive, charge one device for another's spends, or refuse newcomers. The last two would let whoever can enrol devices lock honest ones out. It takes twice a maker's default rate, and the maker's own quota still holds.

## A false reader uses up a ticket, or relays a scan

The phone and the gate exchange the same bytes with a relay as without one, so neither can tell. That needs a bound on distance, which is the radio's to give. A reader that makes [255 scans give up](phones-half-of-a-scan.md#what-is-left) gains nothing, as one scan lets it use the ticket up.

## Retired keys fool a client that has missed the handovers

The honest seat and the client each see [just what they would with two seats down](bugs/retired-key-completes-abandoned-round.md#what-remains-and-why), when they must go on. The guarantees say so.
