package io.meridel.audit.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.audit.record.Event;
import io.meridel.audit.record.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputFileTest {
  @Test
  void readsWrittenEventsAndRejectsTruncatedFile(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("a" + RecordFile.SUFFIX);
    List<Event> expected = new SampleRun().buildEvents();
    try (RecordFile file = new RecordFile(path)) {
      expected.forEach(file::writeEvent);
    }
    List<Event> actual = new ArrayList<>();
    RecordFile.readEvents(path, actual::add);
    assertThat(actual).isEqualTo(expected);

    Files.write(path, Arrays.copyOf(Files.readAllBytes(path), (int) Files.size(path) - 10));
    assertThatThrownBy(() -> RecordFile.readEvents(path, actual::add))
        .isInstanceOf(IOException.class);
  }

  @Test
  void namesInvalidLineOfFaultLog() {
    Map.of(
            "1 2 kill",
            "expected START",
            "1 2 reboot a",
            "KIND 'reboot'",
            "1 2 kill d",
            "'d' is no server",
            "2 1 kill a",
            "END 1 is before",
            "1 2 kill a b",
            "takes no PEERS")
        .forEach(
            (line, expected) ->
                assertThatThrownBy(
                        () -> Fault.parseLog(List.of("# comment", line), SampleRun.PARAMETERS))
                    .hasMessageContainingAll("line 2", expected));
  }
}
