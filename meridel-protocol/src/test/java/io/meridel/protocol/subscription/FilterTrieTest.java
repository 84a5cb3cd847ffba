package io.meridel.protocol.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.message.SubjectFilter;
import io.meridel.wire.message.SubjectLevels;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class FilterTrieTest {
  @Property(seed = "1", tries = 500)
  void matchesLikeEachFilterAloneAndShrinksToNothing(
      @ForAll("filters") Set<SubjectFilter> filters, @ForAll("subjects") String subject) {
    FilterTrie<SubjectFilter> trie = new FilterTrie<>();
    filters.forEach(filter -> trie.add(filter, filter));
    List<SubjectFilter> remaining = new ArrayList<>(filters);
    while (!remaining.isEmpty()) {
      List<SubjectFilter> matches = new ArrayList<>();
      trie.forEachMatch(parseSubject(subject), matches::add);
      assertThat(matches)
          .containsExactlyInAnyOrderElementsOf(
              remaining.stream().filter(filter -> filter.matches(subject)).toList());
      SubjectFilter removed = remaining.removeLast();
      trie.remove(removed, removed);
    }
    assertThat(trie.isEmpty()).isTrue();
  }

  @Test
  void findsEachOfManySiblingsWhileTheyAreAddedAndRemoved() {
    FilterTrie<Integer> trie = new FilterTrie<>();
    String prefix = "long".repeat(30) + "/";
    IntStream.range(0, 3000).forEach(key -> trie.add(SubjectFilter.parse(prefix + key), key));
    IntStream.range(20, 3000).forEach(key -> trie.remove(SubjectFilter.parse(prefix + key), key));
    List<Integer> matches = new ArrayList<>();
    IntStream.range(0, 3000)
        .forEach(key -> trie.forEachMatch(parseSubject(prefix + key), matches::add));
    assertThat(matches).isEqualTo(IntStream.range(0, 20).boxed().toList());
  }

  private static SubjectLevels parseSubject(String subject) {
    byte[] bytes = subject.getBytes(StandardCharsets.UTF_8);
    return new SubjectLevels().parse(ByteBuffer.wrap(bytes), 0, bytes.length);
  }

  @Provide
  Arbitrary<Set<SubjectFilter>> filters() {
    return Combinators.combine(joinLevels("a", "é", "", "+", "8-bytes."), Arbitraries.of("", "/#"))
        .as((levels, suffix) -> SubjectFilter.parse(levels + suffix))
        .set()
        .ofMaxSize(30);
  }

  @Provide
  Arbitrary<String> subjects() {
    return joinLevels("a", "é", "", "8-bytes.", "8-bytes.9");
  }

  private static Arbitrary<String> joinLevels(String... levels) {
    return Arbitraries.of(levels)
        .list()
        .ofMinSize(1)
        .ofMaxSize(3)
        .map(list -> String.join("/", list))
        .filter(text -> !text.isEmpty());
  }
}
