package io.meridel.wire.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubjectFilterTest {
  @Property(seed = "1", tries = 5000)
  void agreesWithALevelByLevelMatcher(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> subject = generateLevels(random, List.of("a", "ab", ""));
    List<String> filter = generateLevels(random, List.of("a", "ab", "", "+"));
    if (random.nextBoolean()) {
      filter.set(filter.size() - 1, "#");
    }
    if (!subject.equals(List.of("")) && !filter.equals(List.of(""))) {
      assertThat(SubjectFilter.parse(String.join("/", filter)).matches(String.join("/", subject)))
          .as("%s on %s", filter, subject)
          .isEqualTo(matchLevels(filter, subject));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a#", "#/a", "a/#/", "a+", "+a/b", "$share/a", "a\0", "\uD800"})
  void rejectsInvalidFilters(String filter) {
    assertThatThrownBy(() -> SubjectFilter.parse(filter))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a/#", "+", "$SYS", "a\0", "a\uD800"})
  void rejectsInvalidSubjects(String subject) {
    assertThatThrownBy(() -> Subjects.encode(subject)).isInstanceOf(InvalidMessageException.class);
  }

  private static boolean matchLevels(List<String> filter, List<String> subject) {
    for (int index = 0; index < filter.size(); index++) {
      String level = filter.get(index);
      if (level.equals("#")) {
        return true;
      }
      if (index == subject.size() || !(level.equals("+") || level.equals(subject.get(index)))) {
        return false;
      }
    }
    return filter.size() == subject.size();
  }

  private static List<String> generateLevels(Random random, List<String> choices) {
    return new ArrayList<>(
        random.ints(random.nextInt(1, 5), 0, choices.size()).mapToObj(choices::get).toList());
  }
}
