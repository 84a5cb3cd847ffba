package io.meridel.server.session;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.server.security.Permissions;
import io.meridel.wire.client.ErrorCode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** Dispatches administrative requests, which are JSON objects with a {@code command} key. */
public final class AdminCommands {
  private final Map<String, Command> commands = new ConcurrentSkipListMap<>();

  /** One command. It is called on an I/O thread and must not block. */
  public interface Command {
    /**
     * Returns the result, which is sent as JSON. A {@link SessionException} or {@link
     * IllegalArgumentException}, thrown or in the future, reaches the client with its message.
     */
    CompletableFuture<?> execute(JsonNode request);
  }

  /** Defers Jackson's class loading to the first request. */
  private static final class Json {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private Json() {}
  }

  public void register(String name, Command command) {
    if (commands.putIfAbsent(name, command) != null) {
      throw new IllegalStateException("command " + name + " is already registered");
    }
  }

  CompletableFuture<String> execute(Permissions permissions, String requestJson) {
    if (!permissions.admin()) {
      throw new SessionException(
          ErrorCode.NOT_AUTHORIZED, "the command needs administrator credentials");
    }
    JsonNode request;
    try {
      request = Json.MAPPER.readTree(requestJson);
    } catch (JsonProcessingException e) {
      throw new SessionException(
          ErrorCode.INVALID_REQUEST, "the request is not JSON: " + e.getOriginalMessage());
    }
    String name = request.path("command").asText();
    Command command = commands.get(name);
    if (command == null) {
      throw new SessionException(
          ErrorCode.INVALID_REQUEST,
          "unknown command \"" + name + "\"; valid commands are " + commands.keySet());
    }
    return command.execute(request).thenApply(result -> Json.MAPPER.valueToTree(result).toString());
  }
}
