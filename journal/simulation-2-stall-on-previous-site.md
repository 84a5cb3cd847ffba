# simulation-2: A server stalls on a site barrier (open)

Found by `bin/simulate --seed 310084 --overload` at 473f7fba. One server had 61 of 642 messages 10 s after the faults. The cause is not traced, no fix was tried, and no test shows it.

No random seed up to 5,000 needs `FOLLOW_PREVIOUS_SITE`, since the checker does not know a first server that never answered. `DisabledRuleTest` therefore leaves that rule to `ResendScenarioTest`.
