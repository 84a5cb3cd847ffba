# durablefix-3: a wiped server revived a password that 0.2.0 had replaced

## Symptom

Found by an independent tester of the fixes for durable subscriptions and users, a model. It followed an upgrade, an edit of only that user's
permissions, and a disk replacement.

## Cause

A change of 0.2.0 is evaluated once, against the whole entry of the file. An empty disk evaluated it again, against the edited entry.

## Fix

A server also announces that it keeps such a change although the old rule would now drop it. One that has not decided follows an announcement for the
same password in the file.

## Cost

One entry for each server and such user.

## Tests

`UserChangesTest.passwordOfTheEarlierFormatOutlastsAnEditOfPermissionsAndAWipe`
