package io.meridel.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.meridel.core.checkpoint.NodeSnapshot;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Codec;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.WireReader;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ServerFrame;
import io.meridel.wire.client.Token;
import io.meridel.wire.peer.PeerFrame;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Gives random input to the wire and log codecs, without the checksums that would reject it first.
 */
class CodecFuzzTest {
  private static final int INPUT_COUNT = Integer.getInteger("meridel.fuzz-inputs", 10_000);
  private static final int INPUT_BYTES = 256;
  private static final long MAX_ALLOCATED_BYTES = 64 << 10;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  @ParameterizedTest
  @ValueSource(
      classes = {
        ClientFrame.class,
        ServerFrame.class,
        Token.class,
        PeerFrame.class,
        BatchHeader.class,
        ControlRecord.class,
        JournalRecord.class,
        NodeSnapshot.class
      })
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void decodesOrRejectsEachInputWithinTheAllocationLimit(Class<?> type) {
    Codec<?> codec = Codec.derive(type);
    SplittableRandom random = new SplittableRandom(INPUT_COUNT);
    int decodedCount = 0;
    for (int index = 0; index < INPUT_COUNT; index++) {
      byte[] input = generateInput(random);
      decodedCount += tryDecode(codec, input) ? 1 : 0;
      // Any one call can include the JVM's generation of a class for reflection.
      long firstBytes = measureAllocation(codec, input);
      assertThat(Math.min(firstBytes, measureAllocation(codec, input)))
          .as(() -> HexFormat.of().formatHex(input))
          .isLessThan(MAX_ALLOCATED_BYTES);
    }
    assertThat(decodedCount).isStrictlyBetween(0, INPUT_COUNT);
  }

  private static long measureAllocation(Codec<?> codec, byte[] input) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    tryDecode(codec, input);
    return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static boolean tryDecode(Codec<?> codec, byte[] input) {
    try {
      codec.read(new WireReader(input));
      return true;
    } catch (MalformedDataException _) {
      return false;
    }
  }

  /** Most bytes are small, so that counts and enums are valid and later fields are reached. */
  private static byte[] generateInput(SplittableRandom random) {
    byte[] input = new byte[INPUT_BYTES];
    int smallBound = random.nextInt(2, 6);
    for (int index = 0; index < input.length; index++) {
      input[index] = (byte) random.nextInt(index == 0 || random.nextInt(12) == 0 ? 64 : smallBound);
    }
    for (int count = random.nextInt(8); count > 0; count--) {
      int offset = random.nextInt(INPUT_BYTES - 10);
      Arrays.fill(
          input, offset, offset + random.nextInt(1, 11), (byte) random.nextInt(0x80, 0x100));
    }
    return input;
  }
}
