# What one client can do to another

## Producer ids

Servers drop a message whose producer id and sequence number they have delivered. A client stated its producer id, and
every message id shows one. So any user who could publish anywhere could send numbers 1 to 1,000 under another user's
producer. That user's next 1,000 messages were then acknowledged as stored and never shown. Two teams that both named
a producer `outbox` would have done the same by accident.

| Option | Result |
|---|---|
| The first user of an id owns it | Two sides of a split can choose different owners, and the table needs a user for each producer. |
| Deduplicate by user, id and number | Widens every producer run, on the wire and on disk. |
| The id in the log is a hash of the stated id and the user | Chosen. It needs no state and works during a split. Forging one takes a 128-bit second preimage. |

The cost: an app that changes its user is a new producer. Durable subscriptions and MQTT client identifiers were
already bound to a user. A group member's name was not, so a user could fake the presence of another's app. Exclusive
names would need agreement across a split, so each member is listed with its user instead.

## Partly read frames

The native decoder allocates a whole frame when it has read the length, and the MQTT decoder collects one. With 20,000
connections and frames of over 1 MiB, that is over 20 GB, and four bytes on each connection were enough to ask for it.

| Option | Result |
|---|---|
| Grow the buffer as bytes arrive | Loses the direct read into the frame, and a client can still send all but the last byte. |
| Close a connection that finds the total used | Closes correct clients in a burst of large messages, and they resend at once. |
| Wait in order for a reservation | A stalled client blocks the queue, for ever with an MQTT Keep Alive of 0. |
| Wait, and close holders below 16 KiB/s while anyone waits | Chosen. A client on a slow link is left alone until memory is short. |

Frames of up to 16 KiB, and frames that one read completes, reserve nothing and never wait. Clients that have not
authenticated have a total of their own. These options were compared by reasoning; only the last was built.

What remains: each connection can hold one socket read or one small frame outside the total. An authenticated user
with many stalled connections delays others' large frames by a second or two for each buffer that it asks for.
