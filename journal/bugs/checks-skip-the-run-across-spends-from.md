# The checks skipped the run across `spends-from.txt`

**Found by** the tester of the operator's tools, a model.

**How it showed.** The file named a round in the middle of a run, whose only spend was of a later round. With that run's signed spends lost, `archive check` said *intact*.

**Cause.** The check and the replicas' sweeps passed over every run that starts before the round.

**Fix.** All three begin with the run that holds the round.

**Test.** `TestACheckReadsTheSpendsOfARunThatStartsBeforeTheFirstRoundThatIsKept`.

**Cost.** Two to four more requests for each job of the rereading, once the file exists. An operator who has deleted that run's spends must name the round after it.
