# causal-2: A site answered for a failed server whose second copy was elsewhere

**Found by** an independent tester of the core, a model.

**How it showed.** A server was cut off from its site peer, and stored a hold with a server of another site. It then failed, and its client continued on the peer's side, which delivered the release first.

**Cause.** The fix of [barrierfix-3](barrierfix-3-stale-server-answers.md) accepted one silent server in a site, as if the second copy of each delivery were in that site.

**Fix.** The previous server must answer itself, or else every other server of the roster. A barrier now names that server, and its site's leader follows the same rule.
For a resend without a token the previous server is unknown, so each server of the site counts as one.

**Still open.** The second copy can be at a server that the answering side does not know: one that was added in the split, or is not added yet. The simulator found this with
seeds 710088 and 710128 of `--operations`. That side sees the same as after a crash of the previous server alone, which must not hold the app until a retirement. The client's last
frontier has every addition but those of the last second, and since the [fourth fix of ordering-8](ordering-8-failover-overtakes-cause.md) the others answer only once they have delivered it.
In seed 710128 the hold was stored with a server that was not added yet, so no frontier names it; P10 needs such copies, or a lone server could not store the addition. The checker exempts a cause only if its second copies at the time of `publish` were all at servers whose addition the answer does not follow.

**Cost.** An app that leaves its site after its server's crash is held while any second server of the roster is absent, until one of them returns or the second is retired. An app that stays in its site is not affected.

**Test.** `failoverFollowsASecondCopyAtAServerThatTheLastFrontierAdds`, `UnansweredFailoverScenarioTest.serverThatIsCutOffFromTheFailedOneDoesNotAnswerForIt` and `firstServerAnswersABarrierWhileTwoOthersAreAbsent`. `failoverWaitsForASecondCopyAtAServerThatTheRosterLacks` is an expected failure.
