# sdk-2: A malformed token was ignored unless the client had asked on CONNECT

**Found by** an independent tester of the clients, a model. It is the rest of [fencefix-3](fencefix-3-malformed-first-token.md).

**How it showed.** In a split, `examples/crew.py` passed a token with a trailing newline. Its release was acknowledged, and delivered without its hold.

**Cause.** Only a request on CONNECT made `after` and `first-token` strict, although the manual lets a client ask in any packet.

**Fix.** A request makes tokens strict from its own packet to the end of the connection. It does not change how later packets treat `producer` and `sequence`, since their resends would then have other headers.
A stock client resends a rejected packet first in its next connection, where nothing has asked yet. So a token with surrounding whitespace is itself a request, and is rejected.

**Limit.** Any other wrong value is a header in such a resend, unless CONNECT or that packet asks. The manual says so.

**Cost.** None.

**Test.** All of `MalformedTokenTest` fails without the fix.
