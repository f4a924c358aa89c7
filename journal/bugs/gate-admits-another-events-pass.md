# An offline gate admits another event's pass

**Found by** the tester of outcomes (a model), in plain use of d27be63c. The review of links and passes had noted it, and the manual only warned.

**How it showed.** One issuer ran two events, each with its own terms and list, and called the gates "north" at both. A pass that had opened the semi-final also opened the final, whose gate had the final's terms.

**Cause.** A gate compared the issuer and the group. It left the terms out because each seat may have its own text.

**Fix.** A gate is told which terms it takes: `Gate.Takes` in Go, `takes` in TypeScript, an `Event` in `mobile`, and `--terms` on the command line, which may be repeated or hold many. A pass has always had its terms under the signature, so passes and lists are unchanged.

| Not chosen | Why |
|---|---|
| A gate with no rule takes every pass, as before | The bug would stay the default |
| The list keeps the terms of its first pass | The first may be the false one, and seats differ |
| The issuer refuses to use a group's name twice | `GrantPass` keeps nothing, and cannot tell a second seat from a second event |

**Cost.** A program that makes a gate must add one line, and admits nobody until it does. It gets an error that says so, and no pass is used up. An `admit` that served many seats from one seat's file needs them all.

**Tests.** `TestPasses`, `TestAnEventIsRunFromTheCommandLine`, `TestAnAppBuysATicketWithItsChip` and `voucher-event.test.ts`.
