# redirect-1: The redirection of a durable subscription moved the client's slow subscription

**Found by** a reading of the code after [backlogfix-2](backlogfix-2-trimmed-start-moves-other-subscriptions.md), and reproduced with a scripted server.

**How it showed.** One subscription got `UNAVAILABLE`, and the client left the server at once. A server keeps the history of a slow subscriber only while that is connected, so this could end it as in backlogfix-2.

**Cause.** All subscriptions of a client share its connection.

**Fix.** The client stays while a subscription without a durable name has over half of its window queued, and repeats the declined request at that server twice a second. Failing the request was rejected, since
most apps can move without harm. A connection for each redirected subscription was rejected without a trial: a server that is catching up declines thousands at once.

**Cost.** The redirected subscription waits as long as the other is behind. `onWaiting` gives the reason, and a first `subscribe` fails after the connect timeout. A move still leaves a copy of the client's other durable subscriptions at each server that has their history.

**Test.** `RedirectionTest`, which fails without the fix.
