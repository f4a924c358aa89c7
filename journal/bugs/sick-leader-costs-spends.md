# A starved sequencer or a leader's narrow link costs spends

**Open. Found by** the fault harness, in [the fifth check of the promises](../promise-check.md#the-fifth-check) and in [repeated spells of sickness](../lead-and-admission.md#a-sick-leaders-way-out).

**How it showed.** A starved sequencer refused up to 1.2% of a spell's spends. A leader whose link was 1.6 Mbit/s got 3.5% refused, in one spell of 128.

**Cause.** Spends are refused until the lead has moved, and that leader took 2 s to get its invitation across.

**Fix.** That entry has six changes that made both rarer. The guarantees were then given an exception for each (4a4e8510, ea0f0407), as they were for stalled disks (17576a0f) and a full link (93c427da). That is no fix. The first three now point to the known issues, which list all four.

**Test.** The load scenario `leader-starved` misses its p99, and is expected to. [None shows the narrow link](../reviews/the-known-issues.md#no-test-yet).
