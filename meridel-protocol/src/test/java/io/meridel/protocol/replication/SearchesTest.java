package io.meridel.protocol.replication;

import static io.meridel.protocol.runtime.Context.MILLISECOND;
import static io.meridel.protocol.runtime.Context.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.link.Links;
import io.meridel.protocol.stream.StreamState;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SearchesTest {
  private final LinkFixture fixture = new LinkFixture();
  private final Searches searches = new Searches(fixture.context, fixture.links);
  private final StreamState stream = fixture.streams.get(1);

  @Test
  void firstAttemptAsksOwnSiteAndSecondAsksAll() {
    fixture.runFor(300 * MILLISECOND, () -> searches.search(stream, false));

    assertThat(fixture.sentFrames)
        .extracting(LinkFixture.SentFrame::receiver)
        .containsExactly("a-2", "a-3", "a-2", "a-3", "b-1", "c-1");
  }

  @Test
  void intervalDoublesUpToFiveSeconds() {
    fixture.runFor(20 * SECOND, () -> searches.search(stream, false));

    assertThat(listIntervalMillis()).containsExactly(260L, 500L, 1000L, 2000L, 4000L, 5000L, 5000L);
  }

  @Test
  void intervalDoublesUpToOneSecondIfSomeHolderIsReachable() {
    fixture.runFor(4 * SECOND, () -> searches.search(stream, true));

    assertThat(listIntervalMillis()).containsExactly(260L, 500L, 1000L, 1000L, 1000L);
  }

  @Test
  void stepToManyStreamsIsRateLimitedUntilAnswersArrive() {
    List<StreamState> streams =
        LongStream.rangeClosed(1, 1000).mapToObj(fixture.streams::get).toList();
    Runnable searchAll = () -> streams.forEach(next -> searches.search(next, true));

    fixture.runFor(200 * MILLISECOND, searchAll);
    assertThat(listAttemptTimes()).hasSize(16);

    streams.forEach(searches::cancel);
    fixture.runFor(Links.TICK_INTERVAL, searchAll);
    assertThat(listAttemptTimes()).hasSize(32);
  }

  private List<Long> listAttemptTimes() {
    return fixture.sentFrames.stream()
        .filter(sent -> sent.receiver().equals("a-2"))
        .map(LinkFixture.SentFrame::sentAt)
        .toList();
  }

  private List<Long> listIntervalMillis() {
    List<Long> times = listAttemptTimes();
    return IntStream.range(1, times.size())
        .mapToObj(index -> (times.get(index) - times.get(index - 1)) / MILLISECOND)
        .toList();
  }
}
