# causal-5: A conflict refused the identical resends behind it

**Found by** an independent tester of the core, a model.

**How it showed.** An outbox resent three delivered messages, of which the first had other content. All three were `Refused`, which promises that they are never delivered.

**Cause.** The client took the conflict of one message as proof about all later ones.

**Fix.** Only that message is refused. Later possible resends are unknown for good, as after [`sequence_expired`](K15-expired-resend-refused.md).

**Cost.** An app that declares no numbers gets `Unknown` for its new messages behind a conflict too.

**Test.** `PublishOutcomeTest`, which had asserted the bug in two places.
