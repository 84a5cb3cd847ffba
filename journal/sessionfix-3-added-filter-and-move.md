# sessionfix-3: An added filter and a move end a session (open)

**Found by** an independent tester of the fixes for MQTT sessions, a model.

**How it showed.** The session moved before it had acknowledged its backlog, and got `cursor_trimmed`.

**Cause.** By the code, `SessionPins.tryAdvance` fails at all servers but the owner, and they delete the pin.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
