package io.meridel.wire.client;

import io.meridel.wire.message.MessageLimits;

/**
 * Constants of the native client protocol.
 *
 * <p>Each frame on the connection is a big-endian 32-bit length and then that many bytes: the
 * {@link ClientFrame} or {@link ServerFrame} in its codec's encoding, followed by its attachment.
 */
public final class ClientProtocol {
  public static final int VERSION = 3;

  /**
   * The version in a {@link ServerFrame.Welcome}. Version 4 only adds requests, so a client's hello
   * keeps {@link #VERSION}, which servers of release 0.3.0 accept.
   */
  public static final int SERVER_VERSION = 4;

  /** The first {@link #SERVER_VERSION} with consumer groups. */
  public static final int CONSUMER_GROUPS_VERSION = 4;

  /** A server ends the membership of a consumer that has not renewed it for this long. */
  public static final int MEMBER_TIMEOUT_MILLIS = 3_000;

  /**
   * The first {@link #SERVER_VERSION} that knows the users of messages, and finds cursors by time.
   */
  public static final int INVESTIGATION_VERSION = 4;

  /** The bound on the writers in a {@link ClientFrame.DeclareEntryMarks}. */
  public static final int MAX_ENTRY_MARKS = 16;

  /** The oldest version that a server accepts. Version 1 does not tell a named producer apart. */
  public static final int MIN_VERSION = 2;

  /**
   * The bound on the entries of a token or cursor: 1,024 held streams from each of 16 components.
   */
  public static final int MAX_TOKEN_ENTRIES = 16_384;

  /**
   * No request has this id. A {@link ServerFrame.Waiting} with it advises the client to move to a
   * server that accepts its {@link ClientFrame.CheckMove}. A client may ignore that.
   */
  public static final long MOVE_ADVICE_ID = 0;

  public static final int LENGTH_PREFIX_BYTES = Integer.BYTES;

  /** The bound on the first frame, which comes before authentication. */
  public static final int MAX_HELLO_BYTES = 16 << 10;

  /** The bound on a client frame's encoded fields, without its attachment. */
  public static final int MAX_FIELDS_BYTES = 256 << 10;

  public static final int MAX_SERVER_FRAME_BYTES = MessageLimits.MAX_BATCH_BYTES + MAX_FIELDS_BYTES;

  /** The number of stripes that a server offers to one connection. */
  public static final int STRIPE_COUNT = 4;

  /** A client sends some frame at least this often. */
  public static final int MAX_PING_INTERVAL_MILLIS = 5_000;

  /** A server closes a connection on which nothing has arrived for this long. */
  public static final int IDLE_TIMEOUT_MILLIS = 30_000;

  /** The id in a {@link ServerFrame.Failure} that ends the connection. */
  public static final long CONNECTION_ID = 0;

  private ClientProtocol() {}

  public static int computeMaxClientFrameBytes(MessageLimits limits) {
    return MAX_FIELDS_BYTES + limits.computeMaxBlockBytes();
  }
}
