# K22: A server with an empty disk admitted removed users

**Found by** the project's own records.

**How it showed.** It accepted removed users and old passwords until it had caught up.

**Cause.** It knew only its users file.

**Fix.** See [access-8](access-8-users-unknown-at-start.md). A revoked key of a peer remains unknown until the catch-up, since only peers can supply it.

**Cost.** It serves nobody until then.

**Test.** `EmptySecuredServerTest`.
