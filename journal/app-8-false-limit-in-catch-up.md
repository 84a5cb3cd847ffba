# app-8: false limit in catch up

**Found by** an independent tester of the clients and connectors, a model.

**How it showed.** A durable subscriber with a limit can get a false `LIMIT_EXCEEDED` at a server that is catching up.

**Cause.** By the code, the copy follows only the published cursors during the catch-up, and `onLimitExceeded` ends an attached copy at once.

**Fix.** Open. None has been tried.

**Test.** None yet.
