# One verdict for one input

**Problem.** The Go and TypeScript verifiers differed on four certificate chains and two proof files. And a `tokens.json`
with a "revoked" list typed above the empty one let the revoked device spend, while a token with no "quota" got zero.

**Decision.** Generate slightly wrong inputs, compare the verifiers on them in every test run, and keep what differed as
vectors. Refuse a JSON member that is given twice or left out.

## What the comparison found

`test/mutants` changes one to four things in a chain or a file. Its first run had every single change and 2,000 mixtures of
chains and of files.

| Input | Cases | Only Go took it | Only TypeScript took it |
|---|---|---|---|
| Announcements | 2,121 | 329 | 211 |
| Proof files | 1,774 | 21 | 69 |
| Network files | 3,270 | 98 | 239 |

Network files had not been suspected. Go read a missing or null member of a header as zero, and took "CUT" for "cut" below
the top level. TypeScript did not check the genesis's history, and knew fewer units of time. Among chains, TypeScript took
a leaf signed with SHA-1, and refused every intermediate.

After the fixes, a run of 40,639 cases with another seed found 3 differences, all one thing: Go will not parse an
intermediate with a critical key ID, even when the chain does not need it. With that mended, a third seed's 17,406 cases
had none. `test/vectors/differences.json` keeps 70 cases, at least one of each kind. The generator changes what a
certificate says, and hardly how its DER is encoded, so the two may still differ on malformed certificates.

## Chains

Node checks a chain only inside a TLS handshake, and an announcement has none.

| Option | Outcome |
|---|---|
| Add the four missing checks, and still require a certificate straight from the ca | Leaves every chain with an intermediate valid in Go only |
| A PKI library | Not tried. It would be a third set of rules to bring into line with Go's, and the check must not wait on a promise |
| Go's rules, over Node's parser and signatures | Chosen: about 230 lines |

Constraints on policies, email addresses and URIs are refused by both, since they would be most of the code and HTTPS
still serves such a gateway.

## JSON

To find a missing member, the reader writes the value back out and compares the members. So whatever the program would
write is required, and `omitzero` marks a setting as optional, with no second list to keep. The one exception is "audit",
which the first version of `tokens.json` lacks. Filling in a default for a missing quota was the alternative. It would have
hidden a deleted "revoked" list.

A public file's repeated key used to be defined: the last counted. Both verifiers now refuse it, because `network.json`
is edited by hand too. No release wrote one.

Of 43 ways of saving or mistyping a `tokens.json`, 15 were read as meant, 28 were refused with the cause, and none was
misread.
