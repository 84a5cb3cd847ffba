# latefix-1: Slow readers of large messages delayed a healthy subscriber

**Found by** an independent tester of the latest fixes, a model.

**How it showed.** 100 subscribers read 1 MB messages over links of 2 Mbit/s. Another subscriber's 20 KB messages were up to 28 s late, against 0.1 s before.

**Cause.** The fix of limits-1 let every frame over 16 KiB wait while the total was exhausted, and slow readers kept it so.

**Fix.** The largest frames wait from twice the total on, and smaller ones later, up to three times the total. A rule that favours proven fast connections was rejected without a trial, since a stalled one looks fast until its socket is full.

**Cost.** Up to two more buffers of memory. Slow readers that hold two buffers still delay messages as large as theirs.

**Test.** `ClientMemoryTest.largeDeliveryWaitsWhileUnsentBytesFillTheTotal`, which fails without the fix.

**Runs.** The tester's script passed three of three runs on 8 cores of their own: none of 400 messages took 1 s, and the maxima were 95, 140 and 76 ms.
One earlier run shared its cores with the whole test suite, and had 7 late messages of up to 1.3 s.
