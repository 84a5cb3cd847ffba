# K30: MQTT clients on the JDK lose their TLS connection after 128 GiB

**Found by** the project's own records.

**How it showed.** The server closes a connection that requests 100 key updates in a row.

**Cause.** At `jdk.tls.keyLimits` the JDK requests an update for each record until the answer arrives. BoringSSL closes after 32 with no data between them, and has no setting for that.

**Fix.** Open. The JDK's TLS on the MQTT listener should end it, but took over four times the CPU time in [tls.md](tls.md), for every client. That was judged worse than one reconnect for each 128 GiB, and was not tried.

**Cost.** None.

**Test.** `TlsKeyTest.mqttConnectionSurvivesRepeatedKeyUpdates` is expected to fail.
