# access-3: A new password did not apply where a server's users file differed

**Found by** an independent tester of access, a model.

**How it showed.** After an edit at one server, `user add --replace` exited 0, and the old password worked there for ever.

**Cause.** A change applied only where the file's entry hashed to that of the change's own server.

**Fix.** `FileEdits` journals each entry's last value and the time of its edit. An edit overrides the change that the server had delivered. For one that arrives later, its version and the file's modification time decide. Each edit also publishes an entry, so that later changes get higher versions even if that clock is ahead. A change of 0.2.0 is evaluated once by the old rule.

**Cost.** A new journal record. Clocks order an edit and a change that cross a split or a downtime. Editing only permissions no longer brings back the file's password.

**Test.** `UserChangesTest`: `changeAppliesWhereTheFileWasEditedEarlier`, `editOverridesAnEarlierChangeThatArrivesLater` and `changeOfTheEarlierFormatIsEvaluatedOnceByItsRule`.
