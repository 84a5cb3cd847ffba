package io.meridel.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.json.InvalidInputException;
import io.meridel.wire.client.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Finds a request's handler. The OpenAPI description defines the paths, methods and parameters. */
final class Router {
  private final Map<String, Map<String, Operation>> operationsByPath = new TreeMap<>();

  /** Starts the response to a request whose body has arrived. */
  interface Handler {
    void handle(Exchange exchange) throws IOException, InvalidInputException;
  }

  private record Operation(Handler handler, List<String> parameterNames) {}

  Router(Map<String, Handler> handlersByOperationId) {
    JsonNode description = loadDescription();
    String text = description.toString();
    Map<String, Handler> handlers = new HashMap<>(handlersByOperationId);
    handlers.put(
        "getDescription",
        exchange -> exchange.respond(HttpResponseStatus.OK, JsonBody.createRaw(text)));
    for (Map.Entry<String, JsonNode> path : description.get("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        JsonNode operation = method.getValue();
        operationsByPath
            .computeIfAbsent(path.getKey(), _ -> new TreeMap<>())
            .put(
                method.getKey().toUpperCase(Locale.ROOT),
                new Operation(
                    Objects.requireNonNull(handlers.get(operation.get("operationId").asText())),
                    listQueryParameters(description, operation)));
      }
    }
  }

  /** Returns the handler, or throws. A misspelled parameter would otherwise change the result. */
  Handler findHandler(HttpMethod method, Query query, HttpHeaders responseHeaders) {
    Map<String, Operation> operations = operationsByPath.get(query.getPath());
    if (operations == null) {
      throw new HttpError(ErrorCode.NOT_FOUND, "the paths are " + operationsByPath.keySet());
    }
    Operation operation = operations.get(method.name());
    if (operation == null) {
      responseHeaders.set(HttpHeaderNames.ALLOW, String.join(", ", operations.keySet()));
      throw new HttpError(
          HttpResponseStatus.METHOD_NOT_ALLOWED,
          ErrorCode.INVALID_REQUEST.getCode(),
          "the method of %s must be one of %s".formatted(query.getPath(), operations.keySet()));
    }
    for (String name : query.getNames()) {
      if (!operation.parameterNames.contains(name)) {
        throw new HttpError(
            ErrorCode.INVALID_REQUEST,
            "unknown parameter \"%s\"; expected %s".formatted(name, operation.parameterNames));
      }
    }
    return operation.handler;
  }

  private static List<String> listQueryParameters(JsonNode description, JsonNode operation) {
    return operation
        .path("parameters")
        .valueStream()
        .map(
            node ->
                node.has("$ref") ? description.at(node.get("$ref").asText().substring(1)) : node)
        .filter(parameter -> parameter.get("in").asText().equals("query"))
        .map(parameter -> parameter.get("name").asText())
        .toList();
  }

  private static JsonNode loadDescription() {
    try (InputStream input = Router.class.getResourceAsStream("openapi.json")) {
      return new ObjectMapper().readTree(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
