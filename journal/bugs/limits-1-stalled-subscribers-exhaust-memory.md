# limits-1: Stalled native subscribers of large messages crashed a server

**Found by** a developer, a model, in a run in which one user holds each documented limit at its end.

**How it showed.** 1,500 subscribers stopped reading, and a message of 1 MB was published. The server ran out of direct memory. After the first
fix it still did, or stalled for 35 s, once partial frames and wills were at their limits too. It was then at 2 GiB of the 4 that the manual states.

**Cause.** A connection with nothing unsent could always write one frame of any size, and bytes were charged only at the flush. The JVM also
limits direct memory to the heap size. The buffers' limits and the cache added up to 95% of that, which left nothing for the pools' fragments.

**Fix.** Bytes are charged when they are written, and a frame over 16 KiB waits while the total is [far exceeded](latefix-1-slow-readers-delay-subscriber.md). The launcher lifts the JVM's limit.

**Cost.** Large frames of healthy clients compete with those of stalled ones, of which one buffer's worth is closed each second.

**Test.** `ClientMemoryTest.largeDeliveryWaitsWhileUnsentBytesFillTheTotal` fails without the wait. `InstallationTest` checks the launcher's option. The
run then passed; its figures are among the [earlier ones](../earlier-figures.md#memory-for-mqtt-clients).
