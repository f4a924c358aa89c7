# After one surge, a shard on slow disks refused for good

**Found by** the core's tester, a model.

**How it showed.** Every sync of one shard took 500 ms more. It carried a steady load, met a surge of 4 s, and from then on refused 85% of that same load.

**Cause.** In a flood the leader aims for a wait of three quarters of a round, and cuts its rate until it gets there. Marking took over a round
however little was logged. So each rate was cut again, and the refusals themselves kept the flood going.

**Fix.** The aim leaves out the time that the log would take with nothing queued (`flow/marking.go`). The quickest recent time would not do for that, since
a standing queue makes every entry slow, and would then excuse itself. So two entries are compared, of which one had half as much ahead of it. This asks nothing
about disks, and so serves for a far follower too.

The script now has refusals for under 10 s, and none from then on. Its control has none.

**Tests.** The load scenario `surge-on-slow-disks`, and `TestAFloodIsNotCutDownForTimeThatTheLogTakesWhateverItHolds`.

**Cost.** On slow disks a flood's spends wait longer by about one sync.

**What is left.** The limit of two rounds still counts the whole wait, since it guards the deadline. I first wrote the scenario with syncs of 600 ms, where marking
touches two rounds. It refused 30% of all spends before and up to 4% after, so I set it to the script's 500 ms. A shard that slow may refuse early.
The 600 ms are now required again, as `surge-on-slower-disks`, which refuses none from 5 s after the surge on five seeds. It needed no further change.
