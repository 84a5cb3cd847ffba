package io.meridel.loadgen.workload;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * JSON bodies cut from a corpus of dispatch events that is generated once. All threads consume the
 * corpus through one cursor, so an event recurs only after the whole corpus, which is 4 times the
 * largest window of zstd's standard levels.
 */
final class JsonBodies implements PayloadBodies {
  private static final int CORPUS_BYTES = 32 << 20;
  private static final byte[] EVENTS_START = encodeText("\",\"events\":[");
  private static final byte[] NOTE_START = encodeText("],\"note\":\"");
  private static final byte[] DOCUMENT_END = encodeText("\"}");
  private static final List<String> EVENT_TYPES =
      List.of("hold_requested", "hold_granted", "hold_released", "crew_change", "position_report");
  private static final List<String> REASONS =
      List.of(
          "through movement", "track inspection", "meet at siding", "switching", "signal fault");

  /** The events, each followed by a comma. */
  private final byte[] corpus;

  /** The corpus with apostrophes for quotes, which fills a string up to the exact payload size. */
  private final byte[] noteCorpus;

  private final int[] eventOffsets;
  private final AtomicInteger nextEventIndex = new AtomicInteger();

  JsonBodies(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ByteArrayOutputStream events = new ByteArrayOutputStream();
    IntStream.Builder offsets = IntStream.builder().add(0);
    for (int index = 0; events.size() < CORPUS_BYTES + 2 * Workload.MAX_PAYLOAD_BYTES; index++) {
      events.writeBytes(encodeText(formatEvent(index, random)));
      offsets.add(events.size());
    }
    corpus = events.toByteArray();
    noteCorpus = encodeText(events.toString(StandardCharsets.US_ASCII).replace('"', '\''));
    eventOffsets = offsets.build().toArray();
  }

  @Override
  public int writeBody(byte[] target, int offset, int end, RandomGenerator random) {
    int textLength =
        Math.max(0, end - offset - EVENTS_START.length - NOTE_START.length - DOCUMENT_END.length);
    int firstIndex;
    int noteIndex;
    do {
      firstIndex = nextEventIndex.get();
      noteIndex = firstIndex;
      while (eventOffsets[noteIndex + 1] - eventOffsets[firstIndex] <= textLength) {
        noteIndex++;
      }
    } while (!nextEventIndex.compareAndSet(
        firstIndex, eventOffsets[noteIndex] < CORPUS_BYTES ? noteIndex + 1 : 0));
    int eventsLength = Math.max(0, eventOffsets[noteIndex] - eventOffsets[firstIndex] - 1);
    int position = copyBytes(EVENTS_START, 0, EVENTS_START.length, target, offset);
    position = copyBytes(corpus, eventOffsets[firstIndex], eventsLength, target, position);
    position = copyBytes(NOTE_START, 0, NOTE_START.length, target, position);
    position =
        copyBytes(noteCorpus, eventOffsets[noteIndex], textLength - eventsLength, target, position);
    return copyBytes(DOCUMENT_END, 0, DOCUMENT_END.length, target, position);
  }

  private static String formatEvent(int index, RandomGenerator random) {
    return "{\"eventId\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"type\":\""
        + EVENT_TYPES.get(random.nextInt(EVENT_TYPES.size()))
        + "\",\"timeMillis\":"
        + (1_800_000_000_000L + index * 40L + random.nextInt(40))
        + ",\"authorityId\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"crewId\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"correlationId\":\""
        + new UUID(random.nextLong(), random.nextLong())
        + "\",\"train\":\"F"
        + random.nextInt(1000, 4000)
        + "\",\"track\":{\"subdivision\":"
        + random.nextInt(140)
        + ",\"fromMeters\":"
        + random.nextInt(400_000)
        + ",\"lengthMeters\":"
        + 50 * random.nextInt(10, 200)
        + "},\"speedLimitKph\":"
        + 10 * random.nextInt(2, 12)
        + ",\"dispatcher\":\"D"
        + random.nextInt(100, 700)
        + "\",\"reason\":\""
        + REASONS.get(random.nextInt(REASONS.size()))
        + "\"},";
  }

  private static int copyBytes(byte[] source, int offset, int length, byte[] target, int position) {
    System.arraycopy(source, offset, target, position, length);
    return position + length;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
