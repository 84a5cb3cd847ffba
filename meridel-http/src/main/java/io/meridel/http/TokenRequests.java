package io.meridel.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.meridel.json.InvalidInputException;
import io.meridel.json.JsonInput;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The requests that take or return tokens. */
final class TokenRequests {
  private TokenRequests() {}

  static void createProducer(Exchange exchange) {
    awaitCurrentToken(
        exchange,
        token -> {
          String producer = exchange.api.producers.issueProducer(exchange.getLogin().getUser());
          exchange.respond(
              json -> {
                json.writeStringField("producer", producer);
                json.writeStringField("token", token);
              });
        });
  }

  static void getCurrentToken(Exchange exchange) {
    awaitCurrentToken(
        exchange, token -> exchange.respond(json -> json.writeStringField("token", token)));
  }

  static void compareTokens(Exchange exchange) throws IOException, InvalidInputException {
    List<Frontier> tokens = readTokens(exchange, List.of("first", "second"));
    exchange.failAtTimeout("a token names a stream that this server has not received");
    exchange.awaitResult(
        exchange.api.services.getQueries().compareTokens(tokens.getFirst(), tokens.getLast()),
        order -> exchange.respond(json -> json.writeStringField("order", order.name())));
  }

  static void joinTokens(Exchange exchange) throws IOException, InvalidInputException {
    Frontier joined = readTokens(exchange, List.of("tokens")).getFirst();
    exchange.awaitResult(
        exchange.api.services.getLoop().call(node -> node.compactToken(joined)),
        compact ->
            exchange.respond(
                json ->
                    json.writeStringField("token", exchange.api.createToken(compact).toString())));
  }

  static void awaitStable(Exchange exchange) throws IOException, InvalidInputException {
    Frontier token = readTokens(exchange, List.of("token")).getFirst();
    exchange.setTimeoutStep(
        () -> exchange.respond(json -> json.writeBooleanField("stable", false)));
    exchange.awaitResult(
        exchange.api.services.getQueries().awaitStable(token),
        _ -> exchange.respond(json -> json.writeBooleanField("stable", true)));
  }

  private static void awaitCurrentToken(Exchange exchange, Consumer<String> action) {
    exchange.awaitResult(
        exchange.api.services.getQueries().findCurrentFrontier(PreviousServers.NONE),
        frontier -> action.accept(exchange.api.createToken(frontier).toString()));
  }

  /** Returns the values of a body that has exactly {@code fields}, in their order. */
  private static List<Frontier> readTokens(Exchange exchange, List<String> fields)
      throws IOException, InvalidInputException {
    InvalidInputException formError =
        new InvalidInputException("expected one JSON object with exactly the fields " + fields);
    Map<String, Frontier> tokensByField = new HashMap<>();
    try (JsonInput input = new JsonInput(exchange.getBody())) {
      JsonParser parser = input.getParser();
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw formError;
      }
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        if (!fields.contains(field) || tokensByField.containsKey(field)) {
          throw formError;
        }
        parser.nextToken();
        tokensByField.put(field, exchange.api.checkToken(field, input.readToken(field)));
      }
      if (tokensByField.size() < fields.size() || parser.nextToken() != null) {
        throw formError;
      }
    }
    return fields.stream().map(tokensByField::get).toList();
  }
}
