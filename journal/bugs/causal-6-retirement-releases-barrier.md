# causal-6: Retiring a failed server delivered its client's release before the hold

**Found by** a developer, a model, who read the fix of [causal-2](causal-2-peer-answers-for-failed-server.md).

**How it showed.** In the simulator, a server stored a hold with a server of another site in a split, and was destroyed before it answered a client. An operator retired it with `--force`.
The client's next site delivered the release, while the hold's other holder was still unreachable.

**Cause.** A retired server no longer counted as absent. The rest of its site answered for it, or any leader if the site had no other server.

**Fix.** No site answers for a retired previous server. All servers of the roster must answer, or all but one once its custody is replaced.

**Cost.** Retiring the failed server does not release its apps at other sites while further servers are absent.

**Test.** `UnansweredFailoverScenarioTest.retirementOfTheFailedServerDoesNotReleaseItsClient`. Its four cases fail without the fix.
