package io.meridel.core.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.message.SubjectFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class FilterTrieTest {
  @Property(seed = "1", tries = 500)
  void matchesLikeEachFilterAloneAndShrinksToNothing(
      @ForAll("filters") Set<SubjectFilter> filters, @ForAll("subjects") String subject) {
    FilterTrie<SubjectFilter> trie = new FilterTrie<>();
    filters.forEach(filter -> trie.add(filter, filter));
    List<SubjectFilter> remaining = new ArrayList<>(filters);
    while (!remaining.isEmpty()) {
      List<SubjectFilter> matches = new ArrayList<>();
      trie.forEachMatch(subject, matches::add);
      assertThat(matches)
          .containsExactlyInAnyOrderElementsOf(
              remaining.stream().filter(filter -> filter.matches(subject)).toList());
      SubjectFilter removed = remaining.removeLast();
      trie.remove(removed, removed);
    }
    assertThat(trie.isEmpty()).isTrue();
  }

  @Provide
  Arbitrary<Set<SubjectFilter>> filters() {
    return Combinators.combine(joinLevels("a", "é", "", "+"), Arbitraries.of("", "/#"))
        .as((levels, suffix) -> SubjectFilter.parse(levels + suffix))
        .set()
        .ofMaxSize(30);
  }

  @Provide
  Arbitrary<String> subjects() {
    return joinLevels("a", "é", "");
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
