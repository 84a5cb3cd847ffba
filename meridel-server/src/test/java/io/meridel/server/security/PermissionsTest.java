package io.meridel.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.wire.message.SubjectFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class PermissionsTest {
  /** Compares with the matcher on every filter of up to 3 levels and every subject of up to 4. */
  @Test
  void allowsNoFilterThatMatchesAForbiddenSubject() {
    List<String> subjects = enumerate(List.of("a", "b", "c", ""), 4);
    List<String> filters =
        enumerate(List.of("a", "b", "", "+", "#"), 3).stream()
            .filter(filter -> !filter.contains("#/"))
            .toList();
    for (String permitted : filters) {
      Permissions permissions = new Permissions(false, List.of(permitted), List.of(permitted));
      List<String> allowed =
          subjects.stream().filter(SubjectFilter.parse(permitted)::matches).toList();
      assertThat(subjects.stream().filter(permissions::canPublish).toList())
          .as(permitted)
          .isEqualTo(allowed);
      assertThat(permissions.canSubscribe(permitted)).isTrue();
      for (String requested : filters.stream().filter(permissions::canSubscribe).toList()) {
        List<String> matched =
            subjects.stream().filter(SubjectFilter.parse(requested)::matches).toList();
        assertThat(new HashSet<>(allowed).containsAll(matched))
            .as("%s under %s", requested, permitted)
            .isTrue();
      }
    }
  }

  @Test
  void allowsNarrowerFiltersAndTheirGroups() {
    Permissions permissions = new Permissions(false, List.of(), List.of("track/#"));
    assertThat(List.of("track", "track/+/hold", "track/7/#")).allMatch(permissions::canSubscribe);
    assertThat(permissions.canJoinGroup("track")).isTrue();
    assertThat(permissions.canJoinGroup("crew")).isFalse();
  }

  private static List<String> enumerate(List<String> levels, int maxDepth) {
    List<String> all = new ArrayList<>(levels);
    List<String> deepest = levels;
    for (int depth = 2; depth <= maxDepth; depth++) {
      deepest =
          deepest.stream()
              .flatMap(prefix -> levels.stream().map(level -> prefix + "/" + level))
              .toList();
      all.addAll(deepest);
    }
    all.remove("");
    return all;
  }
}
