# The explorer

**The problem.** The page must show a live network, verify what it shows, build with Go alone, and cost the gateway nothing that a spend would notice.

**It is an ordinary client.** Rounds, health and proofs come through the public API and the SDK, under the same limits as any caller without a token. The rate chart is the difference between certified leaf counts, so it is verified too. The server keeps no history for it: a new page fetches the last 60 rounds. At 8 ms a certificate, that is what bounds the chart to a minute.

**The wait chart needed one thing more.** Three sources were weighed; only the last was built.

| Source | Verdict |
|---|---|
| A round's time against its arrival in the browser | Not a spend's wait, and as wrong as the visitor's clock |
| The page sends spends of its own | Every open tab would fill the tree, and need a token |
| The gateway's wait histogram, read every 2 s | Chosen. Spends already update it, so their path is unchanged. It is the gateway's word, and as coarse as its buckets |

**The bundle is committed.** The alternative is to need Node for `go build`. CI rebuilds it from the lock file and compares. It is 231 KB, or 76 KB compressed. The build collects the licence of each package that reaches the output, and fails if one has no notice.

**Measured,** once each, on a very busy machine (load average up to 280 on 32 cores):

| | |
|---|---|
| Gateway CPU in 10 s, with no spends: no pages; ten pages | 250 ms; 310 ms. About 0.6 ms a second for each page, near the noise |
| Until the page says Live; until about 40 old rounds are verified | 0.35 s; 0.88 s |

It has not been measured beside peak load.

**Text stays text** twice over: Preact writes text nodes, and the policy requires Trusted Types and defines none, so assigning a string to `innerHTML` throws. The policy's first catch was a screenshot script that used `eval`.

**A limit that cannot be designed away.** The verifier comes from the gateway that it checks. The page's footer says so.

**It misled a merchant.** A trial found a green verdict under a newly pasted ID, and an address bar that named another voucher. The field,
the address and the verdict were three states, each set by its own handler. Now one question fills all three, and any edit takes the
answer down. For a file about another state we weighed hiding its answer; it is greyed under a warning, since an auditor may want it.

"Live" was whatever the last status poll said, which overwrote the stream's errors a second later. The SDK also retries a refused stream
in silence, so there was often no error at all. Each source now has its own health, the stream's is judged by rounds arriving, and the
badge is a pure function of both. The nine browser tests written for this all fail on the earlier page.

**Headings that were true only of a part.** A bundle of 64 states, 62 of them unspent, began with its first state's green "Spent". An expired spend's file and a conflict's were headed "all verify", in an accent colour that reads as green. Both are now headed by a count of each outcome, with those that did not pay first, in amber unless all are spent. An answer that is given twice counts once, as copies of one proof would otherwise pass for several payments. Plain banners lost their colour.

**A wait of 30 s showed as "10 s",** since the histogram ended there, and the percentile stopped at its last bucket. More buckets alone only move that cliff. Interpolation misleads too: a lone wait of 5.1 s showed as 9.95 s. A native histogram has no last bucket, but changes what Prometheus scrapes. So the buckets now reach 60 s, and the headline gives the p99's bucket, as "20–30 s" or "over 60 s". The chart keeps the estimate, and says when it is cut off.

Screenshots showed three more. The wait's label did not say that refused and expired spends are left out. One spend in five seconds was "0" a second. "A certificate takes the first five votes" stood over rows of seven signers.

**What a later trial found,** and what each got:

| Fault | Cure | Not chosen |
|---|---|---|
| Six windows on plain HTTP all went "Unreachable": each held one of the browser's six connections for its stream | Three windows stream, under Web Locks, and the others ask for each round | Sharing one stream between windows, which would have one page trust another's verification |
| A file dropped before the script came was opened by the browser | A file input covers the page until then, and needs no script | A second, blocking script only shortens the gap |
| Twenty bundles of 64 states froze the page | A large bundle draws a state's path on request | |
| A lookup in a pause's first seconds, or one that needs a token, blamed the gateway | The heading follows the refusal, and not only the badge | |
| "0 of 7 ready" stood under "hears from 4 of 7" | The panel counts nodes that are up, too | |

Smaller ones: a link to a later round now opens once that is certified, the table of rounds stands still under a moving mouse, round 0 has no date, and a saved proof is named after its state.
