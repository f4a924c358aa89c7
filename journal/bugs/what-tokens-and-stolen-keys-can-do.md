# What a token, an old authority and the operator's keys can still do

**Found by** models, in the work on [access](../gateway-access.md) and on [the operator's keys](../operator-keys.md). **All three are still open.** Each now has a test that is expected to fail. The remedies were judged on paper, and none was built.

| What happens | Test | Why it stays |
|---|---|---|
| A caller with a token sees other leaves, at a ration | `TestOpenALookupShowsNoOtherState` | A proof of *unspent* must open the leaves that share the state's tag. Withholding it would leave up to one real state in 800 with no answer, and another format would void released verifiers |
| A client with an old `network.json` trusts a stolen TLS authority | `old-network-file-trusts-a-stolen-certificate` | That file is all that it knows, and whoever stands in for the gateway withholds any news. The thief gets tokens, and can forge no proof |
| A thief of the operator's keys can retire replicas, and so wreck a shard | `thief-of-the-operators-keys-retires-a-replica` | The thief's `move` is the operator's. Only a second signer could tell them apart, and every repair would then wait for it |

**Moved to the limits.** The last two follow from holding the keys, which no promise covers, so their scripts are removed. `TestRotationOnManyMachines` requires what is promised: after a rotation the old key moves nothing, and a client with the new file refuses the old authority.
