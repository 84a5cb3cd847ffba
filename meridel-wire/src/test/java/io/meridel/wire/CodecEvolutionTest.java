package io.meridel.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two releases of one type read each other's bytes. */
class CodecEvolutionTest {
  sealed interface Old {}

  @Tag(1)
  record OldQuery(long id) implements Old {}

  sealed interface New {}

  @Tag(1)
  record NewQuery(long id, @Appended List<String> names, @Appended Frontier token) implements New {}

  @Tag(2)
  record NewAnswer(long id) implements New {}

  private static final Codec<Old> OLD_CODEC = Codec.derive(Old.class);
  private static final Codec<New> NEW_CODEC = Codec.derive(New.class);

  @Test
  void olderReaderSkipsAppendedFieldsAndUnknownTags() {
    NewQuery query = new NewQuery(7, List.of("a"), Frontier.of(1, 2));
    assertThat(NEW_CODEC.decode(NEW_CODEC.encode(query))).isEqualTo(query);
    assertThat(OLD_CODEC.decodeKnown(encodeNew(query))).isEqualTo(new OldQuery(7));
    assertThat(OLD_CODEC.decodeKnown(encodeNew(new NewAnswer(7)))).isNull();
  }

  @Test
  void newerReaderDefaultsOnlyAppendedFields() {
    assertThat(NEW_CODEC.decode(OLD_CODEC.encode(new OldQuery(7))))
        .isEqualTo(new NewQuery(7, List.of(), Frontier.EMPTY));
    assertThatThrownBy(() -> NEW_CODEC.decode(new byte[] {1}))
        .isInstanceOf(MalformedDataException.class);
  }

  private static SharedBuffer encodeNew(New value) {
    return SharedBuffer.wrap(ByteBuffer.wrap(NEW_CODEC.encode(value)));
  }
}
