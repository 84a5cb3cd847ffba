package io.meridel.wire.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class SubjectLevelsTest {
  @Property(seed = "1", tries = 500)
  void levelsAndHashesDoNotDependOnTheSurroundingBytes(
      @ForAll @Chars({'/', '.', '0', 'a', 'b', 'é', '¯'}) @StringLength(max = 80) String subject,
      @ForAll @Chars({'/', 'x'}) @StringLength(max = 9) String padding) {
    byte[] bytes = encode(subject);
    SubjectLevels alone = new SubjectLevels().parse(ByteBuffer.wrap(bytes), 0, bytes.length);
    ByteBuffer padded = ByteBuffer.wrap(encode(padding + subject + padding));
    SubjectLevels levels = new SubjectLevels().parse(padded, 0, padded.limit());
    levels.parse(padded, padding.length(), bytes.length);

    String[] expected = subject.split("/", -1);
    assertThat(levels.getCount()).isEqualTo(expected.length);
    for (int depth = 0; depth < expected.length; depth++) {
      assertThat(levels.copyLevel(depth)).isEqualTo(encode(expected[depth]));
      assertThat(levels.getHash(depth)).isEqualTo(alone.getHash(depth));
    }
  }

  @Test
  void longLevelIsComparedByItsBytes() {
    SubjectLevels levels = new SubjectLevels().parse(SubjectFilter.parse("a/long-level-1/+"));

    assertThat(levels.isLevel(1, encode("long-level-1"))).isTrue();
    assertThat(levels.isLevel(1, encode("long-level-2"))).isFalse();
    assertThat(levels.isLevel(1, encode("long"))).isFalse();
  }

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
