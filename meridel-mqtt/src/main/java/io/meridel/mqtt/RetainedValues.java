package io.meridel.mqtt;

import io.meridel.protocol.stream.CausalPast;
import io.meridel.server.session.SessionServices;
import io.meridel.services.retained.RetainedSnapshot;
import io.meridel.services.retained.StateScan;
import io.meridel.wire.Frontier;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.SubjectFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The one retained message of each matching topic, in causal order. Of concurrent ones it is the
 * last in {@link RetainedMessage#ACCEPTANCE_ORDER}, on which all servers agree.
 *
 * @param early those that {@code position} covers
 * @param late those that a reader of the log from {@code position} on reaches, by stream sequence
 */
record RetainedValues(Frontier position, List<RetainedMessage> early, List<RetainedMessage> late) {
  /** The server must have delivered {@code position}. Null stands for the state's own cursor. */
  static CompletableFuture<RetainedValues> load(
      SessionServices services, List<SubjectFilter> filters, @Nullable Frontier position) {
    return services
        .readRetainedSnapshot()
        .thenComposeAsync(
            snapshot -> {
              Frontier start = position == null ? snapshot.cursor() : position;
              if (snapshot.state().getMessageCount() == 0) {
                return CompletableFuture.completedFuture(
                    new RetainedValues(start, List.of(), List.of()));
              }
              CausalPast past =
                  services.getLoop().getNode().getRetained().computePast(start, snapshot.cursor());
              return CompletableFuture.supplyAsync(() -> select(snapshot, filters, start, past));
            },
            services.getLoop());
  }

  int size() {
    return early.size() + late.size();
  }

  private static RetainedValues select(
      RetainedSnapshot snapshot, List<SubjectFilter> filters, Frontier position, CausalPast past) {
    RetainedValues values = new RetainedValues(position, new ArrayList<>(), new ArrayList<>());
    for (StateScan scan = new StateScan(snapshot.state(), filters); !scan.isFinished(); ) {
      for (List<RetainedMessage> messages : scan.readSubjects(Long.MAX_VALUE)) {
        RetainedMessage last = messages.getLast();
        (past.containsAnyCopy(last) ? values.early : values.late).add(last);
      }
    }
    values.early.sort(Comparator.comparingLong(RetainedMessage::deliveryRank));
    values.late.sort(Comparator.comparingLong(RetainedMessage::streamSequence));
    return values;
  }
}
