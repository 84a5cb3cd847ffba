# admin-9: One disk replacement ended a persistent MQTT session

**Found by** two independent testers of the operator's tools, both models. It is also ops-3.

**How it showed.** A client was away for 100 messages, and returned to the replaced server. It got `cursor_trimmed` and then Session Present 0, although both other servers had all.

**Cause.** One server's trimmed history ended the session for the whole cluster.

**Fix.** A server that lacks the messages asks the others (`HolderQueries`), before the claim has any effect. It refuses the CONNECT if one has them, or if one that may have them is
unreachable. A reader that is trimmed later asks too, and ends only its connection. The session ends if every server lacks the messages, or if no
reachable one has them and one has given them up for the quota. Without that exception, a server that is down for days would lock out every such client.

A client that resumed with an expiry interval of 0 lost its pin at CONNECT. Its server now keeps the pin until the connection ends.

Replacing every disk in turn still lost the session, with a go-ahead for each. Each server now asks two others which sessions they lack (`SessionCoverage`), and the last holder
of one is neither audited nor retired, like that of a durable subscription. An answer lists about 1,500 sessions at most, so the check is partial if every server lacks more.

Copying the messages to the new server was rejected. Spill files are shared by filter and ordered by this server's deliveries, so files in another server's order
would make other sessions skip messages.

**Cost.** An absent client can delay the replacement of the last old disk until its session expires. A client that knows only the replaced server is refused until it starts clean or its session expires. A refusal takes a round trip in the site, or 0.1 s and one to all servers.

**Test.** `AbsentSessionTest.wipedServerSendsTheClientToAHolder` and `lastHolderIsAwaitedAndNotAuditedUntilItsClientHasCaughtUp`.
