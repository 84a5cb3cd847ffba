package io.meridel.mqtt;

import io.meridel.server.session.Login;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;

/**
 * What the log holds of a will. This declaration is a disk format.
 *
 * @param passwordSha256 the will is dropped if {@code user} no longer has this password
 * @param producer has only this message, so a second copy after a crash is a duplicate
 * @param delaySeconds the Will Delay Interval
 * @param expirySeconds the Session Expiry Interval of CONNECT, which bounds the delay
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are never modified or compared.
record StoredWill(
    String user,
    String passwordSha256,
    ProducerId producer,
    long delaySeconds,
    long expirySeconds,
    Frontier after,
    byte[] subject,
    byte[] encodedHeaders,
    byte[] payload) {
  static final Codec<StoredWill> CODEC = Codec.derive(StoredWill.class);

  static StoredWill create(
      ConnectRequest.Will will, Login login, ProducerId producer, long expirySeconds) {
    Publication message = will.message();
    byte[] payload = new byte[message.payload().remaining()];
    message.payload().duplicate().get(payload);
    return new StoredWill(
        login.getUser(),
        login.hashPassword(),
        producer,
        will.delaySeconds(),
        expirySeconds,
        message.after(),
        message.subject(),
        message.encodedHeaders(),
        payload);
  }
}
