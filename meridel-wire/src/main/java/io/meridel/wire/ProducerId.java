package io.meridel.wire;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** The 128-bit id of a producer. With a sequence number, counted from 1, it names a message. */
public record ProducerId(long high, long low) implements Comparable<ProducerId> {
  private static final long CONTROL_HIGH = 0x636F6E74726F6C00L;

  /** Generates the id under which one start of a server publishes control records. */
  public static ProducerId generateControl(RandomGenerator random) {
    return createControl(random.nextLong());
  }

  public static ProducerId createControl(long low) {
    return new ProducerId(CONTROL_HIGH, low);
  }

  /** Generates the id of an unnamed producer, which never has the tag of {@link NamedIds}. */
  public static ProducerId generate(RandomGenerator random) {
    return generate(random, "");
  }

  /** Generates an id that also lacks that tag after {@link #bindToUser} with {@code user}. */
  public static ProducerId generate(RandomGenerator random, String user) {
    ProducerId id = new ProducerId(random.nextLong(), random.nextLong());
    while (NamedIds.isNamed(id.bindToUser(user))) {
      id = new ProducerId(id.high, Ids.mix(id.high, id.low));
    }
    return id;
  }

  public static ProducerId hashName(String name) {
    ByteBuffer digest = Ids.computeDigest(name);
    return new ProducerId(digest.getLong(), digest.getLong());
  }

  /**
   * Returns the id under which {@code user} publishes as this producer. Users get disjoint ids, so
   * that none can make another's messages count as duplicates. The empty user, which only a cluster
   * without security accepts, keeps this id.
   */
  public ProducerId bindToUser(String user) {
    return user.isEmpty() ? this : hashName(this + user);
  }

  /** Returns the id whose mark is the highest delivered number of this id's producer. */
  public ProducerId getNumberingKey() {
    return NamedIds.isNamed(this) ? NamedIds.getNumberingKey(this) : this;
  }

  /** Returns whether the mark of this id counts application messages. */
  public boolean countsMessages() {
    return !isControl() && !NamedIds.isDigestId(this) && !NamedIds.isExpiryKey(this);
  }

  public boolean isControl() {
    return high == CONTROL_HIGH;
  }

  void write(WireWriter writer) {
    writer.writeFixedLong(high);
    writer.writeFixedLong(low);
  }

  static ProducerId read(WireReader reader) {
    return new ProducerId(reader.readFixedLong(), reader.readFixedLong());
  }

  @Override
  public int compareTo(ProducerId other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }

  @Override
  public String toString() {
    return Ids.format(high) + Ids.format(low);
  }
}
