# When a restarted server is ready

## Problem

0.1.0 compared a restarted server only with its own site. With no site peer running, or with peers that had restarted too, it was
ready at any lag: with 0 to 65 of 200 messages in `CatchUpScenarioTest`.

## Options

| Option | Assessment |
|---|---|
| Always compare with all linked servers | During a merge of minutes, a rolling restart would take every server of the site out of service. |
| **Compare with other sites unless a site peer is ready** | Chosen. A ready peer has passed the same test, and its site's backlog is then an ordinary merge. |
| Refuse subscriptions until ready | A durable subscription can pin the log, so that catching up needs its reader. A reader of a stale server gets a correct prefix. |

A server that finds nobody is ready for reads only provisionally. It cannot take sends alone, so catching up at its first contact
costs no send. The usual links try two servers of a site at a time, so it first probes up to 32 others, which doubles
the time to 3 s. Probing the whole roster would open all pairs of links when a whole cluster restarts.
