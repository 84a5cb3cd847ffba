package io.meridel.checker;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A message's identity and direct causal predecessors, as its sender observed them. It travels in
 * the payload, so that order is checked on arrival and without the system's tokens.
 *
 * <p>The encoding is ASCII that needs no escaping in a JSON string: hexadecimal numbers separated
 * by {@code .} and ended by {@code ;}. They are the client, the counter, the distance to the
 * client's previous unrefused counter, the send time, and a client and counter for each
 * observation. An instance is mutable so that a subscriber can reuse it for every message.
 */
public final class Stamp {
  private static final int FIXED_FIELDS = 4;
  private static final int MAX_FIELD_BYTES = 17;
  private static final int MAX_FIELDS = 1 << 16;
  private static final byte SEPARATOR = '.';
  private static final byte TERMINATOR = ';';

  private long[] fields = new long[FIXED_FIELDS + 16];
  private int fieldCount;

  /** Returns an upper bound of the encoded length of a stamp with {@code observationCount}. */
  public static int computeMaxLength(int observationCount) {
    return (FIXED_FIELDS + 2 * observationCount) * MAX_FIELD_BYTES;
  }

  public int getClient() {
    return (int) fields[0];
  }

  /** Returns the position among the client's sends, counted from 1. */
  public long getCounter() {
    return fields[1];
  }

  /** Returns the client's last earlier counter that was not refused, or 0. */
  public long getPreviousCounter() {
    return fields[1] - fields[2];
  }

  public long getSendMicros() {
    return fields[3];
  }

  public int getObservationCount() {
    return (fieldCount - FIXED_FIELDS) / 2;
  }

  public int getObservedClient(int index) {
    return (int) fields[FIXED_FIELDS + 2 * index];
  }

  public long getObservedCounter(int index) {
    return fields[FIXED_FIELDS + 2 * index + 1];
  }

  /**
   * Reads the stamp that starts at the absolute index {@code offset}. The buffer's position does
   * not change. Returns false, and leaves this stamp undefined, if there is none.
   */
  public boolean parse(ByteBuffer payload, int offset) {
    fieldCount = 0;
    long value = 0;
    for (int index = offset; index < payload.limit() && fieldCount < MAX_FIELDS; index++) {
      byte next = payload.get(index);
      if (next == SEPARATOR || next == TERMINATOR) {
        addField(value);
        value = 0;
        if (next == TERMINATOR) {
          return fieldCount >= FIXED_FIELDS && fieldCount % 2 == 0;
        }
      } else if (HexFormat.isHexDigit(next)) {
        value = value << 4 | HexFormat.fromHexDigit(next);
      } else {
        return false;
      }
    }
    return false;
  }

  /** Reads the stamp at the start of {@code text}. */
  public boolean parse(String text) {
    return parse(ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)), 0);
  }

  /** Writes this stamp at {@code offset} and returns the index after it. */
  public int write(byte[] target, int offset) {
    int end = offset;
    for (int field = 0; field < fieldCount; field++) {
      long value = fields[field];
      for (int shift = (63 - Long.numberOfLeadingZeros(value | 1)) & ~3; shift >= 0; shift -= 4) {
        target[end++] = (byte) Character.forDigit((int) (value >>> shift) & 0xF, 16);
      }
      target[end++] = field == fieldCount - 1 ? TERMINATOR : SEPARATOR;
    }
    return end;
  }

  /** Returns the encoding. */
  @Override
  public String toString() {
    byte[] bytes = new byte[computeMaxLength(getObservationCount())];
    return new String(bytes, 0, write(bytes, 0), StandardCharsets.US_ASCII);
  }

  void reset(int client, long counter, long previousCounter, long sendMicros) {
    fieldCount = 0;
    addField(client);
    addField(counter);
    addField(counter - previousCounter);
    addField(sendMicros);
  }

  void addObservation(int client, long counter) {
    addField(client);
    addField(counter);
  }

  static String formatMessage(int client, long counter) {
    return "message " + counter + " of client " + client;
  }

  private void addField(long value) {
    if (fieldCount == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldCount);
    }
    fields[fieldCount++] = value;
  }
}
