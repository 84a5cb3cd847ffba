package io.meridel.cli.messaging;

import io.meridel.client.Assignment;
import io.meridel.client.Message;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shell command of {@code subscribe --exec}. A message reaches it only through its standard
 * input and its environment, so the shell never parses one.
 */
record MessageCommand(String commandLine, boolean jsonLines) {
  /** Runs the command for {@code message}, and throws unless it exits with 0. */
  void run(Message message, @Nullable Assignment assignment) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder("/bin/sh", "-c", commandLine)
            .redirectOutput(Redirect.INHERIT)
            .redirectError(Redirect.INHERIT);
    Map<String, String> environment = builder.environment();
    environment.put("MERIDEL_ID", message.getId().toString());
    environment.put("MERIDEL_SUBJECT", message.getSubject());
    if (assignment != null) {
      environment.put("MERIDEL_PARTITION", String.valueOf(assignment.getPartition()));
      environment.put("MERIDEL_EPOCH", String.valueOf(assignment.getEpoch()));
    }
    byte[] input = jsonLines ? encodeLine(message, assignment) : message.getPayload();
    Process process = builder.start();
    try (OutputStream standardInput = process.getOutputStream()) {
      standardInput.write(input);
    } catch (IOException closedByCommand) {
      // A command need not read its input. Its exit code alone is the result.
    }
    int exitCode = awaitExit(process);
    if (exitCode != 0) {
      throw new IOException(
          "the command of --exec exited with %d for message %s, which is not acknowledged"
              .formatted(exitCode, message.getId()));
    }
  }

  private static byte[] encodeLine(Message message, @Nullable Assignment assignment)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    JsonLinesWriter writer = new JsonLinesWriter(bytes);
    writer.writeMessage(message, assignment);
    writer.flush();
    return bytes.toByteArray();
  }

  private static int awaitExit(Process process) throws InterruptedIOException {
    try {
      return process.waitFor();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the command of --exec runs");
    }
  }
}
