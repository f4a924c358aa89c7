# Review: the cheaper replicas and seats

This covers five changes in [what replicas and seats cost](../what-replicas-and-seats-cost.md). One lost data, and four held.

## What broke

**A seat could lose evidence that it had answered for.** Each write to the stash begins with the file's last block, and a write at offset 0 was taken for a new file. So adding to a file under 4 KiB first emptied it. A crash or a full disk just then lost its receipts or witnesses. Quiet networks, whose files stay short, were most exposed. The earlier tests cut the power only between writes.

76b46a17 creates a file only if it holds nothing. Two tests failed before it, and a planted bug is caught. No release had the fault. Rewriting the block is itself safe, if each sector is left old or new.

## What held

| Change | Trial, with no difference found |
|---|---|
| Floating point | The generator's bounds, checked by hand, and its output, made again. Over a million products at the bounds, with every pattern of signs, against `math/big` |
| Verdicts | 493,000 spends in random batches, with IFMA and with FMA, against the single check. They had small-order, mixed-order and unreduced points, and wrong hints |
| The walk | 68,000 witnesses, 41,000 of them refused, against the earlier code: verdicts, both hashes and the records, down to the deepest level |
| Replay | 160,000 flipped bits in the tree's memory. Apart from the panics below, `Replay` refused exactly when `Fork` did, and otherwise reached the right root |
| The shortcut past CBOR | 5.8 million messages of 115 kinds, most of them mutated. It took 1.8 million, and read each as the library does |
| One thread for a message | With the race detector: four senders, partial writes, a stalled reader, cut links and 60,000 shutdowns. Order held, and `Sent` was called once a message |

## Left

- Of those flipped bits, 0.6% hit a reference or a count and caused a panic, in the witness's writer. These changes did not touch that code. The replica stops, and gives no wrong root.
- Not tried: a processor that really lacks IFMA, a real power cut, and a flip in the leaf store's files during a replay.
