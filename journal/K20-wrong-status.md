# K20: five wrong values in the status (open)

## Symptom

Recorded by the developers: a lag under 0.6 s for a subscriber that was millions of messages behind, `log_filling` at 221 MiB of 6 GB,
`heldCount` 1 when all was stable, a moved server's old address, and too few `pinnedBytes` after a restart.

## State

No fix has been tried, and no test shows them. The first needs the time of the local delivery: `SubscriptionLag` gives a message of another
view no age.
