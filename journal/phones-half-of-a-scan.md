# The phone's half of a scan

## The problem

`Gate` took a signer, and the guide said to let that signer be the holder's phone, limited at most to the ticket's source. A mock reader asked such a phone to sign a transfer's payload in place of a scan's, had it certified, and owned the ticket. In Go it was worse: a `crypto.Signer` for P-256 is handed only a digest, so a phone behind one cannot tell even the state. No message between reader and phone was defined, and `nextReceipt`, which a careful phone needs, was not exported.

## Options

| Option | Why, or why not |
|---|---|
| Export `nextReceipt`, and tell phones what to check | Leaves the theft to each wallet maker's care |
| Send the source and the payload, and have a helper check them | 64 bytes, and safe only while no check is forgotten. The phone must search for the source among its receipts |
| **Send a step, the gate's name and its random bytes** | 26 bytes. The phone builds the state and the payload, so a transfer cannot be written in the message. Chosen |
| Name the ticket in the request too | Invites an app to pick the ticket by the reader's word, and a false reader then uses up all of them. A mismatch already fails the reader's check of the signature |
| Mix the phone's own random bytes into the payload | The reader would then choose none of it. But the phone could search 64 bits for an earlier scan's payload, and be admitted twice. It also gives the phone a state to keep between requests |

`Admit`, with a key, now goes through the same two halves, so every older test of the gate runs the message.

## What is left

- The reader still chooses a printable name and 8 bytes. To steal, it must find a transfer whose SHA-256 has the 8 bytes of the tag and a printable name: 2^64 × (256/95)^16, or about 2^87 hashes, for each ticket. A phone that checks the name with `GateOf` raises that to 2^192 for each name that it allows.
- A false reader can use a ticket up, or relay a live scan. No signature tells the phone which gate it stands at. The guide says so.
- The step is one byte. A receipt costs about 512 hashes to derive, so two bytes would let a reader ask for 33 million. A ticket on which 255 scans have each given up after sending a receipt can no longer be admitted; before, there was no such limit.

The vectors were made by a third implementation, in Python with OpenSSL, and both SDKs matched them at the first run.
