package io.meridel.command;

import io.meridel.client.ClientOptions;
import io.meridel.server.config.JsonFiles;
import io.meridel.server.security.Credentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option with which every client command connects to a secured cluster. */
public final class CredentialsOption {
  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:MERIDEL_CREDENTIALS}",
      description =
          "A credentials file from 'meridel init' or 'meridel user add'. Turns on TLS (default: the variable MERIDEL_CREDENTIALS).")
  private @Nullable Path file;

  /** Adds TLS and the user to {@code options} if a file is given, and returns {@code options}. */
  public ClientOptions applyTo(ClientOptions options) {
    Credentials credentials = readCredentials();
    return credentials == null ? options : apply(credentials, options);
  }

  /** Returns null if no file is given. */
  public @Nullable Credentials readCredentials() {
    return file == null || file.toString().isEmpty()
        ? null
        : JsonFiles.read(file, Credentials.class);
  }

  /**
   * Adds TLS and the user of {@code credentials} to {@code options}, and returns {@code options}.
   */
  public static ClientOptions apply(Credentials credentials, ClientOptions options) {
    SslContext context = credentials.createNativeSslContext();
    return options
        .setSslEngineFactory(
            (host, port) -> context.newEngine(ByteBufAllocator.DEFAULT, host, port))
        .setCredentials(credentials.user(), credentials.password());
  }
}
