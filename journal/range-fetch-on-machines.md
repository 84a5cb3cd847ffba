# Range fetch and quantile pacing on machines

**Question for 92 machines.** Does a site of 23 servers merge under the peak load with [range fetch](range-fetch.md), and what does it wait for?
On 32 cores, a site of more than 5 servers cannot carry that load, and the simulator has no tunnels, disks or uneven hosts.
The smallest cluster that answers it has all 14 sites, and one large site on each side of the split.

**Question for 320 machines.** Does that hold when grants, progress tables and views have all their members?
