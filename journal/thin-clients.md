# The Python and TypeScript clients

**Problem.** The HTTP API keeps no context between requests, and its rules for numbered messages have five steps. An app that gets one wrong delivers a release before its hold.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a message follows | The client asks for the server's token before each request, as the Java client does. | The token of the producer id alone saves a round trip. A retained message would then leave values that its server had delivered, and a resend across a split could pass them. |
| Requests in progress | One | Several need a window and a rule for the gaps after a refusal. Batches give the rate. |
| A call whose outcome is unknown | The client keeps the messages, and resends them before any later one. | Giving them back invites a second publish under a new id, which is a duplicate. |
| A refusal by a server that is starting or draining | The messages get a new id at the next server. | A resend can only be `stored` or `unknown`, so a full log would look like an unknown outcome. |
| Dependencies | None | The server's events have two fields and one line of data, so a parser is 10 lines. A library would need a bundler for the console. |
| Tests | One scenario in Java drives both clients through a small program each, installed from the built packages. | A suite for each language would repeat the scenario and the control of the cluster. |

The two clients have the same logic in two languages. Sharing it through WebAssembly would cost users more than those 500 lines cost us.

## Open

- They have no outbox, and no durable subscriptions.
- A browser has not been tried against a secured cluster. Python and Node.js have, by a manual run.
