package io.meridel.command;

import io.meridel.client.ClientOptions;
import io.meridel.server.security.Credentials;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that connects with the native client. */
public final class ConnectionOptions {
  @Option(
      names = "--server",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Client addresses of servers, in order of preference.")
  private List<String> servers;

  @Option(
      names = "--connect-timeout",
      defaultValue = "5s",
      paramLabel = "DURATION",
      description = "How long to try for the first connection (default: ${DEFAULT-VALUE}).")
  private Duration connectTimeout;

  @Mixin private CredentialsOption credentials;

  public List<String> getServers() {
    return servers;
  }

  /** Returns whether the command runs as the user {@code name}. */
  public boolean isUser(String name) {
    Credentials given = credentials.readCredentials();
    return given != null && given.user().equals(name);
  }

  /** Returns options for a client that fails over among all listed servers. */
  public ClientOptions createClientOptions() {
    return createClientOptions(servers);
  }

  /** Returns options for a client of the given servers. */
  public ClientOptions createClientOptions(List<String> addresses) {
    return credentials.applyTo(new ClientOptions(addresses).setConnectTimeout(connectTimeout));
  }
}
