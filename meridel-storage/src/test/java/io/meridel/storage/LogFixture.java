package io.meridel.storage;

import io.meridel.storage.simulated.SimulatedDisk;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.ProducerRun;
import io.meridel.wire.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A log on a simulated disk, with an event loop and a record of what it replayed and reported. */
public final class LogFixture implements Log.Replay, Log.Listener {
  static final String SERVER_NAME = "site1-1";
  static final int SEGMENT_BYTES = 16 * 1024;

  final SplittableRandom random;
  final SimulatedDisk disk;
  final List<BatchHeader> replayedBatches = new ArrayList<>();
  final NavigableMap<Long, byte[]> replayedJournal = new TreeMap<>();
  final List<StreamRange> damagedRanges = new ArrayList<>();
  final List<String> unidentifiedDamage = new ArrayList<>();
  byte[] replayedState;
  LogConfig config = new LogConfig(7, SERVER_NAME, 1 << 20, SEGMENT_BYTES, 8192, 40);
  public Log log;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeMicros).thenComparingLong(Event::order));
  private long nowMicros;
  private long eventCount;

  private record Event(long timeMicros, long order, Runnable action) {}

  public LogFixture(long seed) {
    random = new SplittableRandom(seed);
    disk = new SimulatedDisk(random.split(), this::schedule);
  }

  /** Creates a fixture with a copy of the files of {@code original}. */
  LogFixture(LogFixture original) {
    random = original.random.split();
    disk = original.disk.copy(random.split(), this::schedule);
    config = original.config;
  }

  /** Builds a batch whose body follows from its stream and first sequence number. */
  public static Batch createBatch(long stream, long firstSequence, int count, int bodyBytes) {
    BatchHeader header =
        new BatchHeader(
            stream,
            firstSequence,
            1,
            "site1",
            false,
            1,
            List.of(),
            0,
            Frontier.EMPTY,
            List.of(firstSequence % 2 == 0 ? Ids.hashName(SERVER_NAME) : 1L, 2L),
            0,
            List.of(new ProducerRun(new ProducerId(stream, 0), firstSequence, count)),
            List.of());
    byte[] encodedHeader = BatchHeader.CODEC.encode(header);
    byte[] bytes = new byte[Batch.PREFIX_BYTES + encodedHeader.length + bodyBytes];
    new SplittableRandom(Ids.mix(stream, firstSequence)).nextBytes(bytes);
    Batch.writeEnvelope(ByteBuffer.wrap(bytes), encodedHeader);
    return new Batch(header, SharedBuffer.wrap(ByteBuffer.wrap(bytes)));
  }

  byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  public void start() {
    replayedState = null;
    replayedBatches.clear();
    replayedJournal.clear();
    damagedRanges.clear();
    unidentifiedDamage.clear();
    log = new SegmentedLog(config, disk, random);
    log.recover(this, this);
  }

  void restart() {
    disk.losePower();
    start();
  }

  /** Commits and runs events for a second of simulated time, in which all work can finish. */
  public void drainEvents() {
    log.commit();
    runFor(1_000_000);
  }

  void runFor(long micros) {
    long deadline = nowMicros + micros;
    while (!events.isEmpty() && events.element().timeMicros() <= deadline) {
      runNextEvent();
    }
    nowMicros = deadline;
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      runNextEvent();
    }
  }

  long writeCheckpoint(byte[] state) {
    List<Long> ids = new ArrayList<>();
    log.writeCheckpoint(() -> state, ids::add);
    runUntil(() -> !ids.isEmpty());
    return ids.getFirst();
  }

  /** Returns the bytes of the batch that contains {@code sequence}, or null. */
  ByteBuffer readBatchBytes(long stream, long sequence) {
    BatchLocation location = log.findBatch(stream, sequence);
    return location == null ? null : readBatchBytes(location);
  }

  ByteBuffer readBatchBytes(BatchLocation location) {
    List<ByteBuffer> results = new ArrayList<>();
    log.readBatch(location, batch -> results.add(batch == null ? null : batch.bytes().getView()));
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  boolean isReportedDamaged(long stream, long sequence) {
    return damagedRanges.stream()
        .anyMatch(
            range ->
                range.stream() == stream
                    && range.firstSequence() <= sequence
                    && sequence <= range.lastSequence());
  }

  List<String> listFiles(String suffix) {
    return disk.listFiles().keySet().stream().filter(name -> name.endsWith(suffix)).toList();
  }

  List<String> inspectDamage() {
    List<String> descriptions = new ArrayList<>();
    LogInspector.inspect(disk, descriptions::add);
    return descriptions;
  }

  @Override
  public void onCheckpoint(byte[] state) {
    replayedState = state;
  }

  @Override
  public void onBatch(BatchHeader header) {
    replayedBatches.add(header);
  }

  @Override
  public void onJournal(long index, byte[] record) {
    replayedJournal.put(index, record);
  }

  @Override
  public void onDurable() {}

  @Override
  public void onDamage(long stream, long firstSequence, long lastSequence, String description) {
    damagedRanges.add(new StreamRange(stream, firstSequence, lastSequence));
  }

  @Override
  public void onUnidentifiedDamage(String description) {
    unidentifiedDamage.add(description);
  }

  private void schedule(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, action));
  }

  private void runNextEvent() {
    Event event = events.remove();
    nowMicros = Math.max(nowMicros, event.timeMicros());
    event.action().run();
  }

  /** Returns an id of {@code name} that ends with the leading bits of {@code digest}. */
  public static ProducerId createDigestId(ProducerId name, long digest) {
    long bits = digest >>> (Long.SIZE - Byte.SIZE * NamedIds.DIGEST_BYTES);
    return new ProducerId(name.high(), NamedIds.getNumberingKey(name).low() + Math.max(3, bits));
  }
}
