# access-8: A starting server knew only its users file

**Found by** an independent tester of access, a model. The project's own records had the case of an empty disk as K22.

**How it showed.** During 3 restarts a removed user got the status 3 times, and a valid one got 401 20 times.

**Cause.** HTTP opened before recovery, and a server with an empty disk admitted users before it had their changes.

**Fix.** The authenticator refuses everyone as `unavailable` until the log is recovered and no first catch-up is pending. It then merges all changes once, where each used to cost a merge.

**Cost.** Such a server shows only `/health`. An empty server still cannot know a revoked peer key.

**Test.** `ReloadingAuthenticatorTest.followsTheUsersFileAndRefusesAllWhileItStaysInvalid` and `EmptySecuredServerTest`.
