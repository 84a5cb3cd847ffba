# lag-1: A blocked subscriber had a lag of 0

**Found by** one run of `SubscriptionLagTest.lagBehindMessagesOfAnotherViewCountsFromTheirDelivery`, on shared cores of which the hypervisor withheld a third.

**How it showed.** A replaying subscriber had been blocked for 2.3 s at a message that was over 5 s old. Its `lagMillis` was 0, and 2,107 just after it went on.

**Likely cause.** A server's sample of the lag expires after 2 s, unless the client's credit is what stops the next message. A server that waits that long for its disk or for the pacing of replays therefore reports none. This is from reading the code.

**Not fixed.** It was not reproduced, and no fix was tried. The test is unchanged.
