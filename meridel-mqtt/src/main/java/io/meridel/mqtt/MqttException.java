package io.meridel.mqtt;

import io.meridel.server.session.SessionException;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.message.InvalidMessageException;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;

/** Ends a connection. An MQTT 5 client gets the reason code and the message. */
final class MqttException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final byte reasonCode;

  MqttException(Disconnect reason, String message) {
    this(reason.byteValue(), message);
  }

  /** For the MQTT 5 reason codes that only CONNACK has. */
  MqttException(MqttConnectReturnCode reason, String message) {
    this(reason.byteValue(), message);
  }

  private MqttException(byte reasonCode, String message) {
    super(message, null, false, false);
    this.reasonCode = reasonCode;
  }

  /** The message starts with the refusal's code, such as {@code budget_full}. */
  static MqttException fromRefusal(RefusalReason reason, String detail) {
    Disconnect code =
        switch (reason) {
          case BUDGET_FULL, DISK_FULL, TOO_MANY_SIDE_STREAMS, RETAINED_QUOTA ->
              Disconnect.QUOTA_EXCEEDED;
          case TOO_LARGE -> Disconnect.PACKET_TOO_LARGE;
          case NOT_AUTHORIZED -> Disconnect.NOT_AUTHORIZED;
          case INVALID_MESSAGE -> Disconnect.TOPIC_NAME_INVALID;
          case NO_SECOND_SERVER, CATCHING_UP, OVERLOADED -> Disconnect.SERVER_BUSY;
          case DRAINING, RETIRED -> Disconnect.USE_ANOTHER_SERVER;
          default -> Disconnect.IMPLEMENTATION_SPECIFIC_ERROR;
        };
    return new MqttException(code, reason.getCode() + (detail.isEmpty() ? "" : ": " + detail));
  }

  static MqttException fromFailure(SessionException failure) {
    if (failure.getCode() == ErrorCode.AUTHENTICATION_FAILED) {
      return new MqttException(
          MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD, failure.getMessage());
    }
    Disconnect code =
        switch (failure.getCode()) {
          case LIMIT_EXCEEDED -> Disconnect.QUOTA_EXCEEDED;
          case NOT_AUTHORIZED -> Disconnect.NOT_AUTHORIZED;
          case UNAVAILABLE -> Disconnect.USE_ANOTHER_SERVER;
          default -> Disconnect.IMPLEMENTATION_SPECIFIC_ERROR;
        };
    return new MqttException(code, failure.getCode().getCode() + ": " + failure.getMessage());
  }

  /** Converts any of the exceptions with which a request is refused. */
  static MqttException convert(RuntimeException cause) {
    return switch (cause) {
      case SessionException failure -> fromFailure(failure);
      case InvalidMessageException invalid ->
          fromRefusal(invalid.getReason(), String.valueOf(invalid.getMessage()));
      default -> (MqttException) cause;
    };
  }

  static MqttException createProtocolError(String message) {
    return new MqttException(Disconnect.PROTOCOL_ERROR, message);
  }

  /** For a packet that is valid MQTT but that this server does not accept. */
  static MqttException createRejection(String message) {
    return new MqttException(Disconnect.IMPLEMENTATION_SPECIFIC_ERROR, message);
  }

  boolean isProtocolError() {
    return reasonCode == Disconnect.PROTOCOL_ERROR.byteValue();
  }

  /** Returns the code for a CONNACK, which has none for a takeover or a shutdown. */
  MqttConnectReturnCode getConnectCode() {
    return reasonCode == Disconnect.SESSION_TAKEN_OVER.byteValue()
            || reasonCode == Disconnect.SERVER_SHUTTING_DOWN.byteValue()
        ? MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_BUSY
        : MqttConnectReturnCode.valueOf(reasonCode);
  }

  byte getReasonCode() {
    return reasonCode;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
