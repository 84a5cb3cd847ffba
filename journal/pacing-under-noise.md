# Pacing under noise

## Problem

On 92 machines at 150,000 msg/s, a split of 40 s did not merge at 273393ce: the backlog grew from 4 to 8 million in 68 s. Servers waited 86% of the time for a grant, with 1.9 of 6 cores idle.
