package io.meridel.cli.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.client.OutgoingMessage;
import io.meridel.json.InvalidInputException;
import io.meridel.wire.message.Header;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonLinesInputTest {
  private static final String LINE =
      "{\"subject\":\"a/b\",\"payload\":\"grüße\",\"headers\":{\"k\":\"v\"}}";
  private static final OutgoingMessage MESSAGE =
      OutgoingMessage.of("a/b", "grüße".getBytes(StandardCharsets.UTF_8))
          .withHeaders(List.of(new Header("k", "v")));

  @Test
  void objectPayloadKeepsItsBytes() throws Exception {
    String payload = "{ \"km\": 1.10, \"stops\": [\"Köln\", \"}\"] }";
    for (String prefix : List.of("", "  ", "\uFEFF")) {
      String text = "previous" + prefix + "{\"payload\" : " + payload + " ,\"subject\":\"a\"}";
      ByteBuffer line = ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)).position(8);
      assertThat(
              StandardCharsets.UTF_8
                  .decode(new MessageLineParser(false).parseLine(line).payload())
                  .toString())
          .isEqualTo(payload);
    }
  }

  @Test
  void readsByteOrderMarksCarriageReturnsAndBlankLines() throws IOException {
    assertThat(
            readAll(
                ("\uFEFF" + LINE + "\r\n\r\n \n\uFEFF" + LINE).getBytes(StandardCharsets.UTF_8)))
        .containsExactly(MESSAGE, MESSAGE);
  }

  @Test
  void skipsTheRestOfALongLineAndKeepsLineNumbers() throws IOException {
    assertThat(
            readAll(
                ("x".repeat(300_000) + "\n\n" + LINE + "\n[]\n").getBytes(StandardCharsets.UTF_8)))
        .containsExactly(
            "1: the line exceeds 100000 bytes",
            MESSAGE,
            "4: found a JSON array; expected one object on each line");
  }

  @Test
  void namesUtf16AsTheCause() throws IOException {
    assertThat(readAll(LINE.getBytes(StandardCharsets.UTF_16)))
        .singleElement()
        .asString()
        .contains("UTF-16");
    assertThat(readAll(LINE.getBytes(StandardCharsets.UTF_16LE)))
        .singleElement()
        .asString()
        .contains("UTF-16");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"subject":"a"} | "payload" is missing
      {"subject":"a","payload":7} | must be a JSON string, object or array
      {"subject":"a","payload":"","afer":"m1"} | unknown field "afer"
      {"subject":"a","payload":"","payloadBase64":""} | more than once
      {"subject":"a","payloadBase64":"*"} | not base64
      {"subject":"a","payload":"\\ud800"} | unpaired surrogate
      {"subject":"a","payload":"","after":"m1AAAAAAAA"} | checksum
      {"subject":"a","payload":""}{} | line feed
      {"subject":"a","payload":"","retain":"yes"} | true or false
      {"subject":"a","payload":"","retain":false,"headers":{"meridel-retain":"1"}} | is false
      {"subject":"a", | invalid JSON
      """)
  void namesTheCauseOfAnInvalidLine(String line, String expectedDetail) throws IOException {
    assertThat(readAll(line.getBytes(StandardCharsets.UTF_8)))
        .singleElement()
        .asString()
        .contains(expectedDetail);
  }

  @Test
  void aMutatedLineDoesNotAffectTheNext() throws IOException {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 5_000; iteration++) {
      byte[] bytes = (LINE + "\n" + LINE).getBytes(StandardCharsets.UTF_8);
      random
          .ints(random.nextInt(1, 4), 0, LINE.length())
          .boxed()
          .toList()
          .forEach(index -> bytes[index] = (byte) random.nextInt());
      assertThat(readAll(bytes)).hasSizeGreaterThan(1).endsWith(MESSAGE);
    }
  }

  /** Returns a message or an error text for each line. */
  private static List<Object> readAll(byte[] input) throws IOException {
    LineReader reader = new LineReader(new ByteArrayInputStream(input), 100_000);
    MessageLineParser parser = new MessageLineParser(false);
    List<Object> results = new ArrayList<>();
    while (true) {
      try {
        ByteBuffer line = reader.readLine();
        if (line == null) {
          return results;
        }
        results.add(parser.parseLine(line));
      } catch (InvalidInputException e) {
        results.add(reader.getLineNumber() + ": " + e.getMessage());
      }
    }
  }
}
