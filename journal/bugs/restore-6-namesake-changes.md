# restore-6: A user that was added again took the changes to its removed namesake

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** In a split, one side removed a user and added another under its name. The other side then changed the old user. After the heal,
`set-permissions --admin` had made the new user an administrator, and `add --replace` had deleted it.

**Cause.** All generations of a name shared one password register and one permissions register, in which the latest version won.

**Fix.** Each generation has its own keys, and only those of the highest generation apply. Generation 0 keeps the keys of 0.2.0. A server's record of its
file's edits compares generations before versions; otherwise no edit would override an addition with a lower version than the namesake's last change.

**Cost.** Two more entries remain for each addition after a removal. If both sides remove and add a name, they add one user, and the later of their changes applies.

**Test.** `UserChangesTest`: `addedUserIgnoresConcurrentPermissionsOfItsRemovedNamesake`, `addedUserIgnoresAConcurrentPasswordOfItsRemovedNamesake` and
`editOverridesAnAdditionWithALowerVersionThanTheNamesakesPassword` fail without the fix.
