# namefix-5: The resend of a message with a rejected token is accepted (open)

**Found by** an independent tester of the MQTT fixes, a model. It is the rest of [sdk-2](sdk-2-malformed-token-after-request.md).

**How it showed.** One PUBLISH asked for the user properties with an empty `after`. A later release had a token in JSON quotes, and got a DISCONNECT. Paho resent it, and it was acknowledged and delivered in a split without its hold.

**Cause.** `PublishRequests.strictTokens` ends with the connection, and nothing has asked in the next one. A clean session has no state that could keep the request.

**Fix.** None was tried, for lack of time.

**Test.** `ProducerNumberingTest.resendOfARejectedTokenIsRejected` is expected to fail.
