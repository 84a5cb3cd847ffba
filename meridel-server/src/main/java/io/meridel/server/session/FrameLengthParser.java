package io.meridel.server.session;

/** Reads the header that gives the length of a frame's body, one byte at a time. */
public abstract class FrameLengthParser {
  long length;
  private int byteIndex;

  /** Returns a parser of the native protocol's big-endian 32-bit length. */
  static FrameLengthParser createNative() {
    return new FrameLengthParser() {
      @Override
      boolean addByte(int index, int value) {
        length = (length << Byte.SIZE) | value;
        return index == Integer.BYTES - 1;
      }
    };
  }

  /** Returns a parser of MQTT's fixed header: a type byte and a varint of up to 4 bytes. */
  public static FrameLengthParser createMqtt() {
    return new FrameLengthParser() {
      @Override
      boolean addByte(int index, int value) {
        if (index == 0) {
          return false;
        }
        length |= (value & 0x7FL) << (7 * (index - 1));
        return value < 0x80 || index == 4;
      }
    };
  }

  /** Returns whether a header is partly parsed. */
  public final boolean isInHeader() {
    return byteIndex > 0;
  }

  /** Returns the body's length after the header's last byte, and 0 before. */
  public final long parseByte(int value) {
    if (!addByte(byteIndex++, value)) {
      return 0;
    }
    long result = length;
    length = 0;
    byteIndex = 0;
    return result;
  }

  /** Updates {@code length}, and returns whether the header is complete. */
  abstract boolean addByte(int index, int value);
}
