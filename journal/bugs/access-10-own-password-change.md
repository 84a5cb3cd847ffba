# access-10: Replacing its own password made a command hang and fail

**Found by** an independent tester of access, a model.

**How it showed.** The command waited 30 s and exited 1, although the password had changed.

**Cause.** The change closed the connection that polled for its outcome.

**Fix.** A command that changes its own user also probes with a new connection. A server applies only stored changes, so the refusal of that probe shows success.

**Cost.** Another administrator's change to the same user at that moment looks the same.

**Test.** `SecuredClusterTest.administratorChangesAndRemovesItself`.
