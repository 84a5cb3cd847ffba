# One rate for a view

## Problem

On [320 machines](range-fetch-on-machines.md) two merges did not end within twice their limit, although the hosts were 45% idle.
The records show that the transfer, whose lead followed the rate of delivery, caused the slow start and the oscillation.
