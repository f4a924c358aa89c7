# The Go client closed a gRPC stream beside a Send

**Found by** a review of the project's assumptions (a model).

**How it showed.** By reading only. Connect forbids `CloseRequest` while a `Send` runs.

**Cause.** Cancelling a call does not end a blocked `Send` or `Receive` while its request is open, so the SDK closed both halves from another goroutine.

**Fix.** Cancelling now closes the HTTP bodies, which may be done at any time. Each half is closed once its user has returned.

**Test.** `TestClosingAGRPCStreamEndsASendAndAReceiveThatAreBlocked`.

**Cost.** A lock for each message.
