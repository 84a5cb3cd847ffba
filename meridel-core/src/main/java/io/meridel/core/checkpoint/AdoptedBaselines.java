package io.meridel.core.checkpoint;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.storage.SpillFiles;
import io.meridel.wire.Codec;
import io.meridel.wire.Frontier;
import io.meridel.wire.peer.RepairFrame.BaselinePage;
import io.meridel.wire.peer.RepairFrame.BaselineRequest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Unchanged copies of the baselines that this server has adopted or keeps for a peer, each kept
 * until its own baseline covers it. Its own checkpoints may also hold unstable deliveries, and then
 * cannot be offered.
 */
public final class AdoptedBaselines {
  private static final int BUDGET_DIVISOR = 8;
  private static final long MAX_TOTAL_BYTES = 64 << 20;

  /** A page with its request. Every download of one baseline makes the same requests. */
  public record Exchange(BaselineRequest request, BaselinePage page) {}

  /** The content of one file. */
  public record Copy(Frontier delivered, List<Exchange> exchanges) {
    static final Codec<Copy> CODEC = Codec.derive(Copy.class);
  }

  private final Context context;
  private final StreamTable streams;
  private final SpillFiles files;
  private final Map<Long, Frontier> deliveredById = new TreeMap<>();

  /** The copies whose last read failed, each with a frontier that covers it. */
  private final Map<Long, Frontier> unreadableById = new TreeMap<>();

  private long retriedAt;

  /** The copy that a peer is reading. */
  private Map.@Nullable Entry<Long, Copy> loaded;

  public AdoptedBaselines(Context context, StreamTable streams) {
    this.context = context;
    this.streams = streams;
    this.files = context.getLog().getBaselineFiles();
  }

  /** Starts to read the files. {@code delivered} covers each of them that is needed. */
  void completeRecovery(Frontier delivered) {
    retriedAt = context.getNow();
    for (long id : files.listIds()) {
      unreadableById.put(id, delivered);
      readCopy(id, _ -> {});
    }
  }

  /** A failed read is no proof of damage, so its copy stays until the baseline covers it. */
  void retryReads() {
    if (!unreadableById.isEmpty() && context.getAge(retriedAt) > Timing.REQUEST_TIMEOUT_MICROS) {
      retriedAt = context.getNow();
      List.copyOf(unreadableById.keySet()).forEach(id -> readCopy(id, _ -> {}));
    }
  }

  Collection<Frontier> listFrontiers() {
    return deliveredById.values();
  }

  /** Returns the size of the largest copy that may be added. */
  long getAvailableBytes() {
    return Math.min(MAX_TOTAL_BYTES, context.getLog().getBudgetBytes() / BUDGET_DIVISOR)
        - files.getTotalBytes();
  }

  void storeCopy(Copy copy, Runnable onDurable) {
    long id = context.generateId();
    files.writeFile(
        id,
        writer -> writer.appendBlock(Copy.CODEC.encode(copy)),
        _ -> {
          deleteIf(older -> streams.implies(copy.delivered(), older));
          deliveredById.put(id, copy.delivered());
          onDurable.run();
        });
  }

  void deleteIf(Predicate<Frontier> isCovered) {
    for (Map<Long, Frontier> frontiersById : List.of(deliveredById, unreadableById)) {
      for (long id : List.copyOf(frontiersById.keySet())) {
        if (isCovered.test(frontiersById.get(id))) {
          frontiersById.remove(id);
          files.deleteFile(id);
          loaded = null;
        }
      }
    }
  }

  /** Returns the id of a copy that covers {@code frontier}, or {@link Baselines#NONE}. */
  long findCopy(Frontier frontier) {
    return deliveredById.entrySet().stream()
        .filter(entry -> streams.implies(entry.getValue(), frontier))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(Baselines.NONE);
  }

  /** Passes the page for {@code request} to {@code sender}, at once or later, if it has one. */
  void readPage(BaselineRequest request, Consumer<BaselinePage> sender) {
    long id = request.checkpoint();
    if (loaded != null && loaded.getKey() == id) {
      sendPage(loaded.getValue(), request, sender);
    } else if (deliveredById.containsKey(id)) {
      readCopy(id, copy -> sendPage(copy, request, sender));
    }
  }

  private void sendPage(Copy copy, BaselineRequest request, Consumer<BaselinePage> sender) {
    for (Exchange exchange : copy.exchanges()) {
      if (exchange.request().stateOffset() == request.stateOffset()
          && exchange.request().afterStream() == request.afterStream()
          && exchange.request().afterProducer().equals(request.afterProducer())) {
        boolean lastPage = exchange.request().equals(copy.exchanges().getLast().request());
        loaded = lastPage ? null : Map.entry(request.checkpoint(), copy);
        BaselinePage page = exchange.page();
        sender.accept(
            new BaselinePage(request.requestId(), page.statePart(), page.streams(), page.marks()));
      }
    }
  }

  private void readCopy(long id, Consumer<Copy> callback) {
    files.submitTask(
        () -> Optional.ofNullable(files.readBlock(id, 0)).map(Copy.CODEC::decode),
        result -> {
          Frontier known =
              deliveredById.containsKey(id) ? deliveredById.remove(id) : unreadableById.remove(id);
          if (known != null) {
            result.ifPresentOrElse(
                copy -> {
                  deliveredById.put(id, copy.delivered());
                  callback.accept(copy);
                },
                () -> unreadableById.put(id, known));
          }
        });
  }
}
