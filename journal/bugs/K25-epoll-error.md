# K25: Resuming the reads of a half-closed connection failed

**Found by** the project's own records.

**How it showed.** Servers logged `epoll_ctl(..) failed with error(-2)` and closed the connection.

**Cause.** At the end of input a paused socket has no events left, so Netty 4.2.21 removes it from epoll. It still counts the socket as added, and later modifies the missing entry.

**Fix.** `ClientChannel` does not resume reads after the end of input.

**Cost.** None.

**Test.** `ClientChannelTest`.
