package io.meridel.protocol.retention;

import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.runtime.Timing;
import io.meridel.protocol.subscription.CursorLocator;
import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Keeps the history of subscribers that are about to move here from a running server: those of a
 * stalled site peer, and those whose move this server has accepted. A lease lasts for at most
 * {@link #TIMEOUT_MICROS}, so a subscriber that cannot leave a stalled peer delays a merge once.
 */
public final class MoveLeases {
  private static final long TIMEOUT_MICROS = Timing.MAX_MEMBER_LAG_MICROS;

  /** A stall has ended if its notice is not repeated within this time. */
  private static final long NOTICE_VALIDITY_MICROS = 5 * Timing.RETRY_INTERVAL_MICROS;

  /** {@code index} is the maximum if nothing is kept for the stall. */
  private record Stall(long startMicros, long noticeMicros, long index) {}

  private record Move(long acceptedAtMicros, long index) {}

  private final Context context;
  private final CursorLocator locator;
  private final Map<Long, Stall> stallsByServer = new HashMap<>();
  private final List<Move> moves = new ArrayList<>();
  private long leasedIndex = Long.MAX_VALUE;

  MoveLeases(Context context, CursorLocator locator) {
    this.context = context;
    this.locator = locator;
  }

  /** Returns whether {@code server} is a site peer whose live subscribers need another server. */
  public boolean isStalled(long server) {
    return stallsByServer.containsKey(server);
  }

  /** Keeps the history after {@code cursor}, whose move this server has accepted. */
  public void startMove(Frontier cursor) {
    long index = locateCursor(cursor);
    moves.add(new Move(context.getNow(), index));
    leasedIndex = Math.min(leasedIndex, index);
  }

  /**
   * A subscriber has arrived with {@code cursor}. Of the moves that can be its own, the last ends.
   */
  public void completeMove(Frontier cursor) {
    if (!moves.isEmpty()) {
      long index = locateCursor(cursor);
      moves.stream()
          .filter(move -> move.index() <= index)
          .max(Comparator.comparingLong(Move::index))
          .ifPresent(moves::remove);
    }
  }

  /** Returns the first leased journal index, or the maximum. */
  long getLeasedIndex() {
    return leasedIndex;
  }

  void onStallNotice(long server, Frontier delivered) {
    Stall previous = stallsByServer.get(server);
    long startMicros = previous == null ? context.getNow() : previous.startMicros();
    long index =
        context.getAge(startMicros) < TIMEOUT_MICROS ? locateCursor(delivered) : Long.MAX_VALUE;
    stallsByServer.put(server, new Stall(startMicros, context.getNow(), index));
    leasedIndex = Math.min(leasedIndex, index);
  }

  void tick() {
    stallsByServer
        .values()
        .removeIf(stall -> context.getAge(stall.noticeMicros()) >= NOTICE_VALIDITY_MICROS);
    moves.removeIf(move -> context.getAge(move.acceptedAtMicros()) >= TIMEOUT_MICROS);
    leasedIndex =
        LongStream.concat(
                stallsByServer.values().stream().mapToLong(Stall::index),
                moves.stream().mapToLong(Move::index))
            .min()
            .orElse(Long.MAX_VALUE);
  }

  /** Returns the maximum if {@code cursor} is trimmed. */
  private long locateCursor(Frontier cursor) {
    CursorLocator.Location location =
        locator.locateCursor(cursor, locator.journal().getFirstIndex());
    return location == null ? Long.MAX_VALUE : location.index();
  }
}
