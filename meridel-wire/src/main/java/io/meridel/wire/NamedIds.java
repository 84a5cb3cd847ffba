package io.meridel.wire;

/**
 * The ids of a named producer, which only the stored batches of releases 0.2.0 and 0.3.0 have. All
 * share the high half of the name's hash, and have a tag in the top 24 bits of the low half.
 *
 * <p>In a batch header each message is a run of its own, whose id ends with 40 bits of a digest of
 * its name, number and content. So a mark for that id makes a resend a duplicate and a different
 * message no duplicate, in any order of delivery. Three more marks describe the name, and sort
 * before its digests.
 */
public final class NamedIds {

  public static final int DIGEST_BYTES = 5;

  private static final int DIGEST_BITS = Byte.SIZE * DIGEST_BYTES;
  private static final long TAG = 0x6E616DL << DIGEST_BITS;
  private static final long NUMBERING = TAG;
  private static final long EXPIRY = TAG + 1;
  private static final long CONFLICTS = TAG + 2;
  private static final long FIRST_DIGEST = TAG + 3;

  /**
   * The key of the mark which states that no named message remains to be delivered, so that the
   * digests are obsolete. As an expiry key, it counts no messages.
   */
  public static final ProducerId END_KEY = new ProducerId(0, EXPIRY);

  private NamedIds() {}

  /**
   * Returns the key of the mark of a named {@code message}. A name's keys ascend with its numbers,
   * so that a resend reads the table of marks sequentially.
   */
  public static ProducerId getDigestKey(ProducerRun message) {
    ProducerId id = message.producer();
    return new ProducerId(id.high() + message.firstSequence(), id.low());
  }

  /** Returns whether {@code id} is a digest id or one of the three keys of a name. */
  public static boolean isNamed(ProducerId id) {
    return hasNameTag(id.low());
  }

  /** Like {@link #isNamed}, for the low half of an id. */
  public static boolean hasNameTag(long low) {
    return (low ^ TAG) >>> DIGEST_BITS == 0;
  }

  public static boolean isDigestId(ProducerId id) {
    return isNamed(id) && id.low() >= FIRST_DIGEST;
  }

  /** Returns the key of the highest delivered number. {@code id} is a name or any of its ids. */
  public static ProducerId getNumberingKey(ProducerId id) {
    return new ProducerId(id.high(), NUMBERING);
  }

  /** Returns the key of the number up to which digests may be dropped. */
  public static ProducerId getExpiryKey(ProducerId id) {
    return new ProducerId(id.high(), EXPIRY);
  }

  /** Returns the key of the count of delivered messages whose number was already in use. */
  public static ProducerId getConflictCountKey(ProducerId id) {
    return new ProducerId(id.high(), CONFLICTS);
  }

  public static boolean isExpiryKey(ProducerId id) {
    return id.low() == EXPIRY;
  }
}
