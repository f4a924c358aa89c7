# `--out /dev/stdout` replaced the log that it was redirected to

**Found by** the clients' tester (a model).

**How it showed.** `spend --out /dev/stdout >> proofs.log` left one proof in the log, and exited with 0. `--out FOLDER` failed only after the spend.

**Cause.** `--out` followed the link to the log, and renamed a new file over it. Its check passed whatever was not a regular file, or could not be looked up.

**Fix.** Standard output and standard error are written through their own descriptors, and `/dev/fd/N` is appended to. The check opens whatever will not be replaced, but for a pipe, and returns any error of the lookup.

**Tests.** `TestOutAddsToAFileThatTheShellOpened` and `TestOutRefusesWhatIsNoFileBeforeAnythingIsSent` fail without it.

**Cost.** None. A link of the user's own to `/dev/fd/3` or higher is still followed, and its file replaced.
