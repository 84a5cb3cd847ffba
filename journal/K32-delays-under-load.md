# K29, K31, K32, K33, K34, K35, K37, K43, K44: delays and refusals under load (open)

## Symptom

K29 to K37 were recorded by the developers, and K43 and K44 were found by independent testers, models. The README lists what each shows.

## State

These runs have not been repeated with 0.3.0, and no test in `bin/test` shows them. The fixes below remove suspected causes, which is not
proof.

| Bug | Related fixes |
|---|---|
| K31 | liveness-1, liveness-6 |
| K32, K44 | liveness-2, liveness-3, liveness-4, liveness-5 |
| K34 | history-2 |
| K29, K33, K35, K37, K43 | None |
