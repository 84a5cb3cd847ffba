# record-3: Small growth took the retained state past its quota

**Found by** an independent tester of recorded histories, a model.

**How it showed.** Values that grew by 16 bytes at a time doubled a full state.

**Cause.** The old value's size included its token, and the new one's did not.

**Fix.** Neither does.

**Test.** `RetainedQuotaTest.tokenOfTheReplacedValueIsNoCreditForGrowth`.
