# K30: MQTT clients on the JDK lost their TLS connection after 128 GiB

**Found by** the project's own records.

**How it showed.** The server closed a connection that requested 100 key updates in a row.

**Cause.** At `jdk.tls.keyLimits` the JDK requests an update for each record until the answer arrives. BoringSSL closes after 32 with no data between them, and has no setting for that.

**Fix.** The MQTT listener reads the ClientHello, and serves a TLS 1.3 client on the JDK with the JDK's own TLS (`TlsProviderSelector`). A wrong guess costs only CPU time.

The server cannot renew its key before that limit, since netty-tcnative does not export `SSL_key_update`. The JDK's TLS for all clients would cost each the time below, and would send the same requests to those on BoringSSL.

**Cost.** For those clients, TLS takes over four times the CPU time, by the figures in [tls.md](../tls.md). We did not measure it for MQTT.

**Test.** `TlsKeyTest.mqttConnectionSurvivesRepeatedKeyUpdates` fails without the fix. With the client's limit at 16 MiB, a subscriber at QoS 0 received 150 MB; without the fix its connection broke (one run each).
