# mqtt-14: a merge admits a client whose messages come by relay

**Found by** an independent tester of MQTT, a model.

**How it showed.** The hold came from an unreachable third site inside the merging site's backlog. The client was admitted, and its release came first.

**Cause.** Only reachable sites were asked, each about its own clients.

**Fix.** An answer names the messages that it says nothing about: those of sites that were not asked, and those from before the sites separated. The asker delivers these first. Relaying presence records was rejected, as they can trail the hold.

**Cost.** New sessions wait for an unreachable site's relayed backlog. Presence is still recorded only while a whole site is absent. By reading, a client could be missed if both sites were also split inside and joined crosswise.

**Test.** `ClientSessionScenarioTest.mergeRefusesWhileItLacksTheRelayedMessagesOfAnUnreachableSite`. The reproduction on real processes passes.
