package io.meridel.audit.record;

/** The subscribers that a recorder runs for each server. A channel is one level of the subject. */
public enum SubscriberKind {
  /** Unfiltered, at its own server. It defines that server's delivery order and times. */
  PINNED(0b1111),
  /** Unfiltered and with views, at its own server. */
  VIEWS(0b1111),
  /** Reads its server's retained history after the run. */
  REPLAY(0b1111),
  /** Shares the client of {@link PublisherKind#FAILOVER}. */
  FAILOVER(0b0001),
  /** Resumes from its cursor at a random server every few seconds. */
  ROAMING(0b0110),
  /** Acknowledges, disconnects, and resumes by its durable name at its own server. */
  DURABLE(0b0010),
  /** The same as {@link #ROAMING} over MQTT 5. */
  MQTT5(0b0100),
  /** The same over HTTP. */
  HTTP(0b0010),
  /** The commits of a consumer group's members, which change servers every few seconds. */
  CONSUMER_GROUP(0b0100),
  /** A persistent MQTT 3.1.1 session at QoS 2, at its own server. */
  MQTT3(0b1000),
  /** A persistent MQTT 3.1.1 session at QoS 2 that moves to a random server every few seconds. */
  MOVING_SESSION(0b1000),
  /** Mostly detached. It resumes by its durable name alone, elsewhere if its server is down. */
  DETACHED(0b0001);

  public static final int CHANNEL_COUNT = 4;

  private final int channelMask;

  SubscriberKind(int channelMask) {
    this.channelMask = channelMask;
  }

  public boolean matchesChannel(int channel) {
    return !isFiltered() || (channelMask & (1 << channel)) != 0;
  }

  public boolean isFiltered() {
    return Integer.bitCount(channelMask) < CHANNEL_COUNT;
  }
}
