# A server that catches up waits for a subscriber's history

**Open.** On f177b18b, `bin/simulate --seed 100 --disk-faults` fails P7. The other 199 of the seeds 1 to 200 pass. No safety promise is violated.

The server site1-2 is not ready, and refuses sends with `catching_up`. Its next batch of backlog has arrived, and waits for space in the log for over 30 s. `backlogWaitMillis` names `subscriber`
for all of that time, so a subscriber's history keeps the backlog out. Why that subscriber neither advances nor loses its protection was not traced, and nor was the commit that first fails.
