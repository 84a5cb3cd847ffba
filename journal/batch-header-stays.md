# The batch header keeps its encoding in 0.4.0

**Problem.** Servers, disks and clients all parse `BatchHeader`, and its codec is positional. A client of 0.3.0 rejects a header with a further field. 0.4.0 needs
two new facts in a batch: the rules that apply to it (feature levels), and the user who published each run.

| Option | Result |
|---|---|
| Append fields to the header | Every deployed Java client fails on the first delivery. Avoiding that needs a second envelope for old clients, and a checksum for each delivery. |
| Append a section to the body's index | Rejected after reading `MessageReader.advance`: it reads entries up to the section's end, so an old client would take the section for a message. |
| Flags in the high bits of `flaggedAcknowledgedSequence`, and data for clients in the body's skippable zstd frame | **Chosen.** Retained messages already work this way. Clients do not interpret the field, and a decompressor skips the frame. |

**Decision.** `BatchHeader` and the envelope keep their bytes. A rule is selected by a flag of that field, which the protocol thread sees. The time of acceptance
is `timestampMillis`. What only subscribers need goes into the body; the users [follow the last payload](investigation.md#the-user). Stored batches of all releases therefore travel and are delivered unchanged.

Nothing was measured: no option changes the size of an ordinary batch by more than a few bytes.
