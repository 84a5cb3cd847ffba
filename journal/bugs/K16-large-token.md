# K16: A token beyond the limit is not dropped silently

**Found by** the project's own records, from a sentence of the manual: "A token that would exceed this does not join the context."

**Result.** It did not reproduce. `includeToken` throws, and a message with such a token is refused as `too_large`, with its successors until `resumePublishing()`. The manual now says so, and no code changed.

**Test.** `PublishingTest.aTokenBeyondTheLimitIsNeverDroppedSilently`.
