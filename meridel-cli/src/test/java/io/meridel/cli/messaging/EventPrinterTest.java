package io.meridel.cli.messaging;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.meridel.wire.Frontier;
import io.meridel.wire.client.Token;
import java.io.IOException;
import java.io.OutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventPrinterTest {
  /** Fails one write, as a file system that is full for a moment. */
  private static final class FailingOutput extends OutputStream {
    private boolean hasFailed;

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      if (!hasFailed) {
        hasFailed = true;
        throw new IOException("No space left on device");
      }
    }
  }

  /** A durable subscription is acknowledged after each flush that succeeds. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noFlushSucceedsAfterAFailedWrite(boolean jsonLines) throws IOException {
    EventPrinter printer = new EventPrinter(new FailingOutput(), jsonLines, true, 1);
    printer.onProgress(new Token(1, Frontier.EMPTY));
    printer.stop();
    printer.onDrained();

    assertThatThrownBy(printer::flush)
        .hasMessage("cannot write the output: No space left on device");
  }
}
