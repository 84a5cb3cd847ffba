# retainedfix-1: A wipe in a split revives a password (open)

**Found by** an independent tester of the fixes for retained state and users, a model.

**How it showed.** After the heal, the server accepted only the password that its file had replaced.

**Cause.** A variant of admin-7.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
