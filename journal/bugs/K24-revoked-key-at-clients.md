# K24: Clients do not learn of a revoked key

**Found by** the project's own records.

**How it showed.** A client connects to a server whose key is revoked. Connections between servers also never update their TLS keys.

**Cause.** A client trusts any certificate of the cluster's CA, and revocations exist only in the log. Netty's BoringSSL engine offers no key update.

**Fix.** `Route` replaces a connection after 256 GiB, below the 390 GB of RFC 8446. The revocation is open.

**Failed attempts.** Both used the JDK's `PKIXRevocationChecker` in the Java client, against three server processes of which one had a revoked key. For the first, `ClusterTrust` read a CRL that follows the certificate in `ca.crt`.
For the second, the checker was given an OCSP response signed with `ca.key`, as a stapled one would be; the servers did not staple it themselves.

| The client has | Valid server | Revoked key |
|---|---|---|
| The file of 0.2.0 | accepted | **accepted** |
| A CRL or OCSP response from before the revocation | accepted | **accepted** |
| An expired CRL or OCSP response | **refused** | refused |
| No OCSP response, and requires one | **refused** | refused |
| A CRL from after the revocation | accepted | refused |

Only the last row works, and it needs a new file at every client, as a new CA does. OpenSSL 3 also refuses the valid server with that CRL, since the generated CAs lack the usage `cRLSign`. So neither was kept.

**Why no fix is complete.** Whoever has the key can answer a client exactly as its server did before the revocation. A client with unchanged files that reaches only that key cannot tell this from an isolated site, where it must connect (P10).
A proof that expires only bounds the time: it stops an isolated site after the same period, and `certificate issue --validity` already offers that trade. A list that clients fetch from servers protects no client that starts at the leaked key.

**Remedy.** Create a new CA, and give it to all servers and clients.

**Cost.** The frames in flight on a replaced connection are fetched again, as after any reset.

**Test.** `TlsKeyTest.clientRefusesAServerWithARevokedKey` is expected to fail. `PeerTransportTest.replacesAConnectionBeforeItsKeysAreExhausted` fails without the replacement.
