# history-2: a merge over a link with jitter ran at 20 to 80 msg/s

## Symptom

Found by an independent tester of histories, a model. 17,824 of 60,000 messages merged in 621 s.

## Cause

`LinkController` took all delay above the link's minimum for its own queue. Jitter above the target of 30 ms kept the window at its minimum.

## Fix

The delay that remains with the smallest window is not this sender's queue. The controller learns it as a base delay, up to 300 ms, and
forgets it within a minute.

## Cost

Live traffic on such a link can wait for up to that much more. The merge still runs below the capacity of the link: about 330 msg/s in the
test.

## Tests

`DelayBoundScenarioTest.mergeOverLinkWithJitterUsesTheLink`.
