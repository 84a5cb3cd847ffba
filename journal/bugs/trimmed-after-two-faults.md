# A subscription ends with CURSOR_TRIMMED after two faults in a merge

**Found by** the [independent check of 0.4.0](../check-of-0.4.0.md), in two of its four merge runs with a site of four servers. **It is open.**

**How it showed.** The servers had budgets of 64 MiB, and full logs at the heal. During the merge one server of the site was killed and restarted, then the subscriber's own, and 7 to 30 s later a third was paused for up to 3 s.
About 35 s after its server's kill, the subscription ended with `CURSOR_TRIMMED`, although its client listed all four servers. What it had received was causally closed.

All three such subscriptions had a filter that matched about 5% of the messages. Unfiltered and durable ones with the same addresses did not end.

**Cause.** Not established. Site peers keep a failed server's history for at most 30 s, and a subscriber that waits for its cursor loses its spilled matches when it reconnects. Either could explain it.
