package io.meridel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AcknowledgementQueueTest {
  private final List<Frontier> sentCursors = new ArrayList<>();
  private final List<CompletableFuture<Void>> requests = new ArrayList<>();
  private final AcknowledgementQueue queue =
      new AcknowledgementQueue(
          cursor -> {
            sentCursors.add(cursor);
            requests.add(new CompletableFuture<>());
            return requests.get(requests.size() - 1);
          });

  @Test
  void callsDuringARoundTripShareOneRequestThatCoversAllTheirCursors() {
    var first = queue.addCursor(Frontier.of(7, 1));
    var highest = queue.addCursor(Frontier.of(7, 3));
    var last = queue.addCursor(Frontier.of(7, 2));
    assertThat(sentCursors).containsExactly(Frontier.of(7, 1));

    requests.get(0).complete(null);
    assertThat(first).isCompleted();
    assertThat(highest).isNotDone();
    assertThat(sentCursors).containsExactly(Frontier.of(7, 1), Frontier.of(7, 3));

    requests.get(1).complete(null);
    assertThat(List.of(highest, last)).allMatch(CompletableFuture::isDone);
    assertThat(sentCursors).hasSize(2);
  }

  @Test
  void aFailureReachesOnlyTheCallersOfItsRequest() {
    var first = queue.addCursor(Frontier.of(7, 1));
    var second = queue.addCursor(Frontier.of(7, 2));
    requests.get(0).completeExceptionally(MeridelException.createClosed());
    requests.get(1).complete(null);
    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompleted();
  }

  @Test
  void aRequestIsWithdrawnWhenItsLastCallerCancels() {
    var first = queue.addCursor(Frontier.of(7, 1));
    var second = queue.addCursor(Frontier.of(7, 2));
    var third = queue.addCursor(Frontier.of(7, 3));
    first.cancel(false);
    assertThat(requests.get(0)).isCancelled();

    second.cancel(false);
    requests.get(1).complete(null);
    assertThat(third).isCompleted();
  }

  @Test
  void flushSendsBesideTheRequestInFlight() {
    var first = queue.addCursor(Frontier.of(7, 1));
    var second = queue.addCursor(Frontier.of(7, 2));
    queue.flush();
    assertThat(sentCursors).containsExactly(Frontier.of(7, 1), Frontier.of(7, 2));
    assertThat(List.of(first, second)).noneMatch(CompletableFuture::isDone);
  }
}
