# `--cancel` said "called off", and the handover then happened

**Found by** the committee's tester (a model).

**How it showed.** Power failed after the committee had prepared a handover. `certifier replace --cancel` exited with 0, the handover was certified, and the roster then shut out the key in office.

**Cause.** The command waits for a round past those in flight. With every node waiting at its start, it took the present round to be 0 ([the same default](move-unchecked-after-a-full-stop.md)), so the first stored round that it saw was "past them".

**Fix.** It counts only from a survey in which five certifiers both have the new roster and give their round while running. Those five share an honest one with any five that voted for the handover. A node reads its round after it adopts the roster, so one survey does where there were two.

**Test.** `TestACancellationCountsRoundsOnlyFromOneThatFiveCertifiersGave`, which failed with the old count.

**Cost.** None measured: the command waited for rounds before too.

**Not fixed.** A lying sequencer can have headers prepared further ahead than three rounds past any certified one, as a voter takes a prepared base on its certificate alone. A handover that it holds back there outlives the wait. Asking the five for the highest round that they have *prepared* would close that, if two liars can be kept from inflating it.

That has since been fixed: `TestAHandoverGetsNoVoteBeyondTheRoundsInFlight`.
