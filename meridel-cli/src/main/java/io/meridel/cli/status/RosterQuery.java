package io.meridel.cli.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.command.CommandException;
import io.meridel.command.ConnectionOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;

/** Sends a request to one server, or to the servers of its roster at once. */
public final class RosterQuery implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final ConnectionOptions connection;
  private final MeridelClient firstClient;
  private final ObjectNode firstStatus;

  /** {@code sender} returns a JSON object with the server's {@code id} and {@code clusterId}. */
  public record Request(
      String name, Duration timeout, Function<MeridelClient, CompletableFuture<String>> sender) {}

  /** Connects to the first server, and waits {@code timeout} for its status. */
  public RosterQuery(ConnectionOptions connection, Duration timeout)
      throws IOException, InterruptedException {
    this.connection = connection;
    firstClient = connect(connection.createClientOptions());
    try {
      firstStatus = askFirst(new Request("status", timeout, MeridelClient::getStatus));
    } catch (IOException | InterruptedException | RuntimeException e) {
      firstClient.close();
      throw e;
    }
  }

  public ObjectNode getFirstStatus() {
    return firstStatus;
  }

  public ObjectNode askFirst(Request request) throws IOException, InterruptedException {
    return ask(firstClient, request);
  }

  /**
   * Returns an entry for each server whose name {@code selector} accepts, in the roster's order. It
   * has {@code id}, {@code site} and {@code reachable}, and the answer's fields or an {@code
   * error}.
   */
  public List<ObjectNode> askServers(Predicate<String> selector, Request request)
      throws InterruptedException {
    List<Callable<ObjectNode>> requests =
        firstStatus
            .path("roster")
            .valueStream()
            .filter(server -> selector.test(server.path("name").asText()))
            .<Callable<ObjectNode>>map(server -> () -> askServer(server, request))
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAll(requests).stream().map(Future::resultNow).toList();
    }
  }

  @Override
  public void close() {
    firstClient.close();
  }

  private ObjectNode askServer(JsonNode server, Request request) throws InterruptedException {
    String id = server.path("name").asText();
    String firstId = firstStatus.path("id").asText();
    ObjectNode entry =
        MAPPER
            .createObjectNode()
            .put("id", id)
            .put("site", server.path("site").asText())
            .put("reachable", false);
    JsonNode address = firstStatus.path("clientAddresses").path(id);
    if (address.isMissingNode()) {
      return entry.put("error", "it has not yet published its addresses to " + firstId);
    }
    try (MeridelClient client =
        id.equals(firstId)
            ? null
            : connect(connection.createClientOptions(List.of(address.asText())))) {
      ObjectNode answer = ask(client == null ? firstClient : client, request);
      if (!answer.path("id").asText().equals(id)
          || !answer.path("clusterId").equals(firstStatus.path("clusterId"))) {
        return entry.put("error", "another server answers at " + address.asText());
      }
      // Every status repeats these, which would make the result quadratic in the servers.
      answer.remove(List.of("roster", "clientAddresses"));
      return entry.put("reachable", true).setAll(answer);
    } catch (MeridelException | CommandException | IOException e) {
      return entry.put("error", e.getMessage());
    }
  }

  private static MeridelClient connect(ClientOptions options) {
    return MeridelClient.connect(options.setThreadFactory(Thread.ofVirtual().factory()));
  }

  private static ObjectNode ask(MeridelClient client, Request request)
      throws IOException, InterruptedException {
    try {
      return MAPPER.readValue(
          request.sender.apply(client).get(request.timeout.toNanos(), TimeUnit.NANOSECONDS),
          ObjectNode.class);
    } catch (TimeoutException e) {
      throw new CommandException(
          "no " + request.name + " within " + request.timeout.toMillis() + " ms", e);
    } catch (ExecutionException e) {
      throw new CommandException(
          "the %s request failed: %s"
              .formatted(request.name, Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
  }
}
