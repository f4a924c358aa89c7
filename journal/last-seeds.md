# The last run of new seeds

20,000 new seeds, 9,000 of them themed, were played on d8be76b0. Seven failed, and a model traced the first four. By their checks, none lost a state, spent one twice, or gave a wrong answer. No check was changed.

| Seeds | Check | Cause | State |
|---|---|---|---|
| 38008100076, 38008100085 | `unsettled` | Two requests waited for one state while its shard was down. The seats carried its proof. The first request's end deleted that, so the second ended *unknown* | Fixed by 26fc5a7d, which keeps the proof for a client that comes back. Both seeds still reach the case, pass, and are among the regressions |
| 38008100100 | `unsettled` | The leader was refusing a burst at the start, so it sent no absence proof with an acceptance. Its shard went down 0.2 s later | [Known](bugs/dead-shard-leaves-accepted-spend-unsettled.md#what-remains), and open. The seed still fails |
| 8100996 | `left-waiting` | A shard's only disk filled just before the round that certified the spend, and then every certifier lost power | [Known](bugs/full-disks-keep-a-certified-spend-waiting.md), and open |
| 38008100127 | `unsettled` | Not traced | Passes on 49ae00ef, which may be a fix or only a shift of timing |
| 18008100225 | `left-waiting` | Not traced. The outcome took 1.7 s after its deadline | Open. It still fails on 49ae00ef |
| 8107688 | `needless-expiry` | Not traced. The shard was working for four of the spend's rounds | Open. It still fails on 49ae00ef |
