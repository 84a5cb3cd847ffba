# will-1: A retained will at a full quota held a retirement with no stated cause

**Found by** an independent tester of the MQTT fixes, a model, as a lead.

**How it showed.** `roster retire` printed "unpublished MQTT wills: 1, the last due in 1 s" without end.

**Cause.** A will that gets `retained_quota` is retried each second, and the command showed only the time of that retry.

**Fix.** The command names the client and the refusal. It still waits, since only this server has the will, and ends once a deletion or a larger quota makes space. Exempting wills from the
quota would let any client enlarge the state without bound, by reconnecting.

**Cost.** None.

**Test.** `WillTest.retirementNamesAWillThatTheRetainedQuotaRefuses`.
