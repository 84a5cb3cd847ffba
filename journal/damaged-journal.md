# A damaged journal record

## Problem

A record after the newest checkpoint has one copy. When one was damaged, 0.1.0 ignored the later deliveries and made them again.
The ignored records stayed readable, so it moved the history floor to the end of the journal to hide them. One flipped bit
left 0 of 16 messages readable in `DamagedHistoryScenarioTest`.

## Options

| Option | Assessment |
|---|---|
| Correct the bit from the checksum | Handles one bit, and not a lost sector. |
| Write each record twice | Costs every commit, and a lost sector takes both copies. |
| Rebuild the record from the positions around it | Keeps the local order, but not for a view's record or when the batch headers beside it are damaged too. It needs the next option as a fallback. |
| **Read the ignored records as empty ones** | Chosen, as the only one that handles every case. Checkpoints list the ranges, so an index that is rebuilt from a segment cannot revive them. |

Each record stores the position before it. So one rule decides: after damage, a record applies if it starts at the replayed position.
A damaged cursor or custody record then rolls nothing else back, and a second restart keeps what the first one wrote.
The rolled-back records prove that second copies existed, so the server delivers their batches again with no peer.

The cost is the record of the views between the damage and the restart, at most one checkpoint interval. The test first expected
all 16 messages after damage to each record in turn, and got 15 for the very last one: no later record proves that copy, so it needs a peer.
