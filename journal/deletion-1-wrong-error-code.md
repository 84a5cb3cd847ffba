# deletion-1: A deleted subscription's reader got `CURSOR_TRIMMED` (open)

**Found by** a developer, a model, with a random run of durable subscriptions on real processes.

**How it showed.** Once, a reader of an old backlog got `CURSOR_TRIMMED` instead of `NOT_FOUND` while its subscription was being deleted.

**Cause.** Not traced. No fix was tried, and there is no test.
