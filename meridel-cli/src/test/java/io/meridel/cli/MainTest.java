package io.meridel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.command.Units;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          dev up --dir DIR --rtt 40                      | 2 | '40' is not a duration
          dev up --dir DIR --rtt 999999999999d           | 2 | is too large
          dev up --dir DIR --bandwidth 200MB             | 2 | '200MB' is not a bandwidth
          dev up --dir DIR --log-budget 12               | 2 | must be a number
          dev up --dir DIR --log-budget 1MiB             | 1 | logBudget 1MiB must be in
          dev up --dir DIR --set colour=red              | 1 | unknown key
          dev up --dir DIR --sites -2 --servers-per-site -2 | 1 | must be positive
          dev up --dir DIR --no-proxy --rtt 40ms         | 1 | need the proxy
          dev down --dir DIR                             | 1 | has no cluster
          dev heal --dir DIR site1                       | 1 | two lists or none
          dev cut --dir DIR site1                        | 2 | Missing required parameter
          publish --server 127.0.0.1:1 track/7 -hold     | 2 | Unknown option: '-hold'
          """)
  void badInputGetsOneLineAndCreatesNoFile(
      String arguments, int expectedExitCode, String expectedMessage, @TempDir Path directory) {
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(arguments.replace("DIR", directory.toString()).split(" ", -1));
    assertThat(errors.toString())
        .contains(expectedMessage)
        .hasLineCount(1)
        .doesNotContain("Exception");
    assertThat(exitCode).isEqualTo(expectedExitCode);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void unitsAreConverted() {
    assertThat(Units.parseDuration("1.5s")).hasMillis(1_500);
    assertThat(Units.parseDuration("0")).isZero();
    assertThat(Units.parseBandwidth("200Mbit")).isEqualTo(25_000_000);
  }
}
