# Vouchers by mail, and gates with no signal

**The problem.** A trial as a ticketing company (by a model) could not launch. Each holder needed a wallet and an invoice before it could be paid, so nothing could be mailed. Delivery slowed with the stock: 58 a second from 8,000, and 0.2 from a million. And an entrance was a till, so a cut link stopped it.

## Links

A link is a voucher and the secret that owns it. The secret follows from the issuer's seed and the serial, and the serial from the batch, so a million links are one record.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a link claimed? | One deal with one leg, and no guard | As the trial did it: a second wallet imports the link and pays an invoice. That payment has a guard. If the link is bound and the guard is late, the refund goes to a wallet that existed only in memory |
| A claim's store is lost | The nonce follows from the seed and the link. The last round is one of 60, so the wallet tries each against the leaf | A random nonce. The claimant would then be told that another wallet was first |
| Taking back | A spend to a fixed payload. It needs no record, and a repeat gives the same answer | The issuer claims its own links, which stores three records for each |
| An issue is killed | The caller names the batch, and the same name gives the same links. The command notes a random name beside the file first, and writes all the links again | Naming it after the file: the same command, a month later, would mail the same links twice. Going on from the last line: after a power cut that line may not be the last sound one |

## No listing for each payment

`Sign` listed the whole store to see whether another device had paid the bill, and sorted the whole stock. `Tally` listed it to find new batches.

| Option | Verdict |
|---|---|
| List by prefix | It changes the `Store` interface that users implement, and a flat folder is still read whole |
| Folders by prefix | A migration in two languages, and a released program would see an empty wallet |
| Cache the listing by the folder's time | The wallet's own writes change it |
| **A marker for each bill, and one stamp for all batches** | One read says whether a listing is needed, in any store. It costs `Sign` one more write. If the marker is lost, the guard still lets only one payment commit |

The stock is now a B-tree for each kind of voucher. Equal amounts are taken in order of ID XOR the bill's nonce, as TypeScript copies of a wallet take them, so the tree is walked bit by bit. TypeScript's own `sign` still sorts and lists, as a phone holds few vouchers.

**What failed.** A wallet that had just been restored made a second payment of a paid bill: it had learned of restored receipts only from `Sign`'s listing. An existing test caught that. And the command could not read its own note after a kill, as the note had no version. Only a test that wrote the note by hand showed it.

## Passes

The ticket is paid to an account that names the gates' group, and the pass is a function of that payment.

- The first draft let the caller choose the group when it signed. Two calls could then give one ticket passes for two groups.
- Anyone can pay any voucher to any account, so a cent could have bought a pass. `GrantPass` therefore takes the rule as an argument, with no default.
- Reports are mailed about, so a report alone must not fetch a pass. The request is signed with the payment's guard key, which is never in a chip.
- A gate refuses a list folder that is missing. Making it would admit everyone again after a disk failed to mount.

## Figures

    keelstone voucher issue --network net --wallet bank --text "EUR cents" --amount 5 --count 1000000 --links links.txt
    KEELSTONE_NETWORK=net/network.json KEELSTONE_TOKEN=FAST go test ./voucher -run '^$' -bench 'SignByStock|AnEvent|Admit'

One run of each, on Xeon cores that other work kept full, so a quiet machine should do better.

| Job | Result | Aim |
|---|---|---|
| A million links, on two cores | 59 s, 89 processor seconds, 38 MiB | 60 s, 200 MiB |
| 100,000 claims, with a race for one in a hundred | One winner each; 100 s | One winner each |
| `Sign` into a folder, from a stock of 800; of 80,000 | 2.8; 6.4 ms, where the trial had 8; 800 | Within twice. Three runs on a quiet machine met it: 2.6; 2.6, then 4.7; 3.0, then 5.3; 3.4 |
| `Tally` of 100,000 sales | Exact; 116 s | 120 s |
| A gate, from the pass to a synced decision | p99 1.860 ms | 20 ms |
