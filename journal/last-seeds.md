# The last run of new seeds

20,000 new seeds, 9,000 of them themed, were played on d8be76b0. Seven failed, and a model traced the first four. By their checks, none lost a state, spent one twice, or gave a wrong answer. No check was changed.

| Seeds | Check | Cause | State |
|---|---|---|---|
| 38008100076, 38008100085 | `unsettled` | Two requests waited for one state while its shard was down. The seats carried its proof. The first request's end deleted that, so the second ended *unknown* | Fixed by 26fc5a7d, which keeps the proof for a client that comes back. Both seeds still reach the case, pass, and are among the regressions |
| 38008100100 | `unsettled` | The leader was refusing a burst at the start, so it sent no absence proof with an acceptance. Its shard went down 0.2 s later | [Known](bugs/dead-shard-leaves-accepted-spend-unsettled.md#what-remains), and open. The seed still fails |
| 8100996 | `left-waiting` | A shard's only disk filled just before the round that certified the spend, and then every certifier lost power | [Known](bugs/full-disks-keep-a-certified-spend-waiting.md), and open |
| 38008100127 | `unsettled` | The spend had been sent four times. Six seats returned its carried proof, and a request ended *unknown* 0.7 s later all the same. That fits the first row's cause | Passes since 49ae00ef. No request's end deletes a proof now |
| 18008100225 | `left-waiting` | A split gave the state to a new shard in round 9, and then every node lost power. The new replicas were back at round 7, copying leaves, and the seats had lost their witnesses | Passes on c3b7a17e and since, perhaps by timing. Waiting clients now get their proofs when a shard stops, but [the case is not closed](bugs/dead-shard-leaves-accepted-spend-unsettled.md#what-remains) |
| 8107688 | `needless-expiry` | [A stall finished later rounds empty](bugs/a-stall-finishes-later-rounds-empty.md) | Fixed |

A model traced the last three later. It also replayed 7900039 on dab61efb: a shard's disks were full, one of its replicas was killed, and the gateway never asked the seats for the proof. It now asks whenever [a shard stops applying rounds](bugs/full-disks-keep-a-certified-spend-waiting.md). That seed passes on c3b7a17e and since.
