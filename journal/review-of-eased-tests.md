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
The unseeded `bench` in a pause may have one *unknown* for each retry, since [that is the true answer](bug-rival-makes-refused-spend-unknown.md).

**Still loose.** A known miss of the simulated load that names no seeds excuses every seed, and those of refusals and waits have no ceiling, so they can grow unseen.
`faults --strict` is expected to fail in two scenarios, and any failure there passes for the known one.
