# access-6: Concurrent removals left no administrator

**Found by** an independent tester of access, a model.

**How it showed.** Two administrators removed each other across a split, and both commands exited 0.

**Cause.** The rule was checked only when a request arrived.

**Fix.** A removal or demotion carries the old user and the administrators that it relied on. While none exists, the latest of the changes that rely only on each other has no effect. A change that relied on a user who left the file is not among them, so an edit revives nobody.

**Cost.** A removal that was confirmed can be suspended, with a warning in the log. Both sides of a split cannot remove freely and keep an administrator.

**Test.** `UserChangesTest`: `concurrentRemovalsKeepOneAdministrator` and `editThatLeavesNoAdministratorRevivesNone`.
