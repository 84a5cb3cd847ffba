# fencefix-3: A malformed `first-token` was ignored

**Found by** an independent tester of the last MQTT fixes, a model.

**How it showed.** A token with a trailing newline was acknowledged as a header, so in a split the release was delivered without its hold.

**Cause.** Unlike `after`, the property was not checked for a client that had asked for Meridel's properties.

**Fix.** A wrong value ends such a client's connection.

**Cost.** None.

**Test.** `MqttPublishTest`'s test of rejected properties fails without the fix. Its test of `first-token` has the app's own value on a connection that asks for nothing.
