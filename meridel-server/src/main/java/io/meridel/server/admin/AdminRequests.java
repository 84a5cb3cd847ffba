package io.meridel.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.server.loop.NodeLoop;
import io.meridel.services.admin.Administration;
import io.meridel.wire.Ids;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Reads the fields of administrative requests, and starts their operations. */
final class AdminRequests {
  private static final int MAX_LIST_SIZE = 4096;

  private AdminRequests() {}

  static CompletableFuture<?> startOperation(
      NodeLoop loop, ToLongFunction<Administration> starter) {
    return loop.call(
        node -> Map.of("operation", Ids.format(starter.applyAsLong(node.getAdministration()))));
  }

  static String readText(JsonNode object, String key) {
    if (!object.path(key).isTextual()) {
      throw new IllegalArgumentException("\"" + key + "\" must be a string");
    }
    return object.path(key).asText();
  }

  static Stream<JsonNode> readList(JsonNode object, String key) {
    JsonNode list = object.path(key);
    if (!list.isMissingNode() && (!list.isArray() || list.size() > MAX_LIST_SIZE)) {
      throw new IllegalArgumentException(
          "\"" + key + "\" must be an array of at most " + MAX_LIST_SIZE + " elements");
    }
    return list.valueStream();
  }
}
