package io.meridel.loadgen.workload;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * JSON bodies cut from a corpus of events that is generated once. All threads consume the corpus
 * through one cursor, so an event recurs only after the whole corpus, which is 4 times the largest
 * window of zstd's standard levels.
 */
final class JsonBodies implements PayloadBodies {
  private static final int CORPUS_BYTES = 32 << 20;
  private static final byte[] EVENTS_START = encodeText("\",\"events\":[");
  private static final byte[] NOTE_START = encodeText("],\"note\":\"");
  private static final byte[] DOCUMENT_END = encodeText("\"}");

  /** The events, each followed by a comma. */
  private final byte[] corpus;

  /** The corpus with apostrophes for quotes, which fills a string up to the exact payload size. */
  private final byte[] noteCorpus;

  private final int[] eventOffsets;
  private final AtomicInteger nextEventIndex = new AtomicInteger();

  /** {@code eventFormatter} returns the JSON object of the event at each index, from 0 on. */
  JsonBodies(IntFunction<String> eventFormatter) {
    ByteArrayOutputStream events = new ByteArrayOutputStream();
    IntStream.Builder offsets = IntStream.builder().add(0);
    for (int index = 0; events.size() < CORPUS_BYTES + 2 * Workload.MAX_PAYLOAD_BYTES; index++) {
      events.writeBytes(encodeText(eventFormatter.apply(index) + ","));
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

  private static int copyBytes(byte[] source, int offset, int length, byte[] target, int position) {
    System.arraycopy(source, offset, target, position, length);
    return position + length;
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
