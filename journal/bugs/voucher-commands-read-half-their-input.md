# Voucher commands read half their input

**Found by** the testers of issuers and of failures known from other systems (both models).

**How it showed.** `take-back` cancelled only the last link of each line, which with CR line ends was one link of the file, and exited with 0. `books` credited nothing from such a file. `claim` took the last of two links. A payment of over 4,095 letters could not be pasted into `collect`.

**Cause.** Lines were split only at LF. `ParseLink` drops all before the last `keelstone:`, to allow an address there, and so dropped other links. A terminal that edits lines drops what is past its limit.

**Fix.**

| Input | Now |
|---|---|
| A link, in Go, TypeScript and `mobile` | A text with another link, or a piece of one, is malformed |
| A file of links | Every link of every line is taken, in any column. A line with none, or with a broken one, stops the command before it does anything. So does an empty file |
| Files of reports | Every report of every line is taken. If one is broken, or a file has none, the table has the rest and the exit code is 1. Other words only get a row, as before |
| Standard input | A terminal's line editing is off while a command reads. Input past the limit is an error. `collect` takes any line end and a byte order mark |
| `--links`, `--list` or `--terms` given twice | Refused, where the first was dropped. `admit` takes several terms |

**Not chosen.** A raw terminal, which needs no code for each system, shows nothing of what is pasted and ignores Ctrl-C. Skipping a heading in a file of links: it cannot be told from a customer whose link is missing.

Each input was then given again as other programs save it, in about 230 forms. That found the empty file, and nothing else that was misread.

**Cost.** Backspace does not work in a pasted payment.

**Tests.** `TestVoucherCommandsUseAllTheirInputOrFail`, `TestALongLineCanBePastedIntoATerminal`, `TestLinks`, `voucher-event.test.ts`.
