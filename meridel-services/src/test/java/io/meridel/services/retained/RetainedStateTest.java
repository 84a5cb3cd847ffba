package io.meridel.services.retained;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.SubjectFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetainedStateTest {
  private static final List<SubjectFilter> ALL = List.of(SubjectFilter.parse("#"));

  private final Random random = new Random(1);

  @Test
  void scansAndPagesEqualASortedMapAndOldVersionsDoNotChange() {
    TreeMap<String, Long> expected = new TreeMap<>();
    RetainedState state = RetainedState.EMPTY;
    for (long rank = 0; rank < 3000; rank++) {
      Map<String, List<RetainedMessage>> changes = new HashMap<>();
      for (int count = 1 << random.nextInt(6); count > 0; count--) {
        String subject = drawLevels("a", "ab", "b", "", "a-");
        if (random.nextInt(3) == 0) {
          changes.put(subject, List.of());
          expected.remove(subject);
        } else {
          changes.put(subject, List.of(createMessage(subject, rank)));
          expected.put(subject, rank);
        }
      }
      RetainedState previous = state;
      List<Long> previousRanks = scanRanks(previous, ALL);
      state = state.withMessages(changes);
      assertThat(scanRanks(previous, ALL)).isEqualTo(previousRanks);
      List<SubjectFilter> filters = Stream.generate(this::drawFilter).limit(3).toList();
      assertThat(scanRanks(rank % 100 == 0 ? copyByPages(state) : state, filters))
          .as("%s", filters)
          .isEqualTo(
              expected.keySet().stream()
                  .filter(key -> filters.stream().anyMatch(filter -> filter.matches(key)))
                  .map(expected::get)
                  .toList());
    }
    assertThat(state.getMessageCount()).isEqualTo(expected.size());
    assertThat(state.getByteCount()).isEqualTo(copyByPages(state).getByteCount());
  }

  /** An unbalanced tree would overflow the stack. */
  @Test
  void ascendingInsertionsKeepTheTreeShallow() {
    RetainedState state = RetainedState.EMPTY;
    for (long rank = 100_000; rank < 150_000; rank++) {
      String subject = Long.toString(rank);
      state = state.withMessages(Map.of(subject, List.of(createMessage(subject, rank))));
    }
    assertThat(scanRanks(state, ALL)).hasSize(50_000).isSorted();
  }

  @Test
  void subjectSpansThePagesOfATransfer() {
    List<RetainedMessage> values =
        LongStream.range(0, 50).mapToObj(rank -> createMessage("a", rank)).toList();
    RetainedState state =
        RetainedState.EMPTY.withMessages(Map.of("a", values, "b", List.of(createMessage("b", 50))));
    RetainedState copy = RetainedState.EMPTY;
    int pageCount = 0;
    for (var messages = StatePages.iterateMessages(state); messages.hasNext(); pageCount++) {
      copy = StatePages.appendPage(copy, StatePages.encodePage(messages, 2000), new HashMap<>());
    }
    assertThat(pageCount).isGreaterThan(5);
    assertThat(copy.getByteCount()).isEqualTo(state.getByteCount());
    assertThat(copy.getMessages("a"))
        .extracting(RetainedMessage::id)
        .isEqualTo(values.stream().map(RetainedMessage::id).toList());
  }

  private SubjectFilter drawFilter() {
    String levels = drawLevels("a", "ab", "b", "+");
    return SubjectFilter.parse(random.nextBoolean() ? levels : levels + "/#");
  }

  private String drawLevels(String... levels) {
    return random
        .ints(random.nextInt(1, 4), 0, levels.length)
        .mapToObj(index -> levels[index])
        .collect(Collectors.joining("/"));
  }

  private static RetainedState copyByPages(RetainedState state) {
    RetainedState copy = RetainedState.EMPTY;
    for (Iterator<List<RetainedMessage>> subjects = state.iterateFrom(""); subjects.hasNext(); ) {
      copy = StatePages.applyPage(copy, StatePages.encodePage(subjects, 2000), new HashMap<>());
    }
    return copy;
  }

  private static List<Long> scanRanks(RetainedState state, List<SubjectFilter> filters) {
    List<Long> ranks = new ArrayList<>();
    for (StateScan scan = new StateScan(state, filters); !scan.isFinished(); ) {
      scan.readSubjects(1000).forEach(messages -> ranks.add(messages.getFirst().deliveryRank()));
    }
    return ranks;
  }

  private static RetainedMessage createMessage(String subject, long rank) {
    return new RetainedMessage(
        subject,
        new MessageId(new ProducerId(1, 2), rank + 1),
        new RetainedMessage.Origin(7, "site", Frontier.of(8, 1), 0),
        rank + 1,
        Frontier.EMPTY,
        rank,
        new byte[0],
        new byte[1],
        "");
  }
}
