# K24: Clients do not learn of a revoked key

**Found by** the project's own records.

**How it showed.** A client connects to a server whose key is revoked. Connections between servers also never update their TLS keys.

**Cause.** A client trusts any certificate of the cluster's CA, and revocations exist only in the log. Netty's BoringSSL engine offers no key update.

**Fix.** `Route` replaces a connection after 256 GiB, below the 390 GB of RFC 8446. The revocation is open, and was not attempted. Whoever has the key would not report its revocation, so clients need a list of their own, which is a new feature. Stock MQTT clients could not use it.

**Cost.** The frames in flight on a replaced connection are fetched again, as after any reset.

**Test.** `TlsKeyTest.clientRefusesAServerWithARevokedKey` is expected to fail. `PeerTransportTest.replacesAConnectionBeforeItsKeysAreExhausted` fails without the replacement.
