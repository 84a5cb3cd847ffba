package io.meridel.testing.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.meridel.http.HttpAdapter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Checks the tests' requests, responses and events against the OpenAPI description. */
final class ApiContract {
  static final ObjectMapper JSON = new ObjectMapper();
  static final JsonNode DESCRIPTION = loadDescription();

  private static final SchemaRegistry REGISTRY =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private static final Map<String, Schema> SCHEMAS_BY_POINTER = new ConcurrentHashMap<>();
  private static final String JSON_SCHEMA = "/content/application~1json/schema";

  private ApiContract() {}

  static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw new AssertionError("not JSON: " + text, e);
    }
  }

  static void checkRequest(String path, String body) {
    checkValue(formatPointer("post", path) + "/requestBody" + JSON_SCHEMA, parseJson(body));
  }

  static void checkResponse(String method, String path, int status, JsonNode body) {
    String pointer = formatPointer(method, path) + "/responses/" + status;
    boolean error = status != 200 && DESCRIPTION.at(pointer).isMissingNode();
    checkValue((error ? "/components/responses/Error" : pointer) + JSON_SCHEMA, body);
  }

  static void checkEvent(JsonNode event) {
    checkValue("/components/schemas/Event", event);
  }

  private static void checkValue(String pointer, JsonNode value) {
    assertThat(SCHEMAS_BY_POINTER.computeIfAbsent(pointer, ApiContract::loadSchema).validate(value))
        .as("%s against %s", value, pointer)
        .isEmpty();
  }

  private static String formatPointer(String method, String path) {
    return "/paths/" + path.replaceAll("\\?.*", "").replace("/", "~1") + "/" + method;
  }

  private static Schema loadSchema(String pointer) {
    ObjectNode schema = (ObjectNode) DESCRIPTION.requiredAt(pointer).deepCopy();
    schema.set("$defs", DESCRIPTION.at("/components/schemas"));
    return REGISTRY.getSchema(schema.toString().replace("#/components/schemas/", "#/$defs/"));
  }

  private static JsonNode loadDescription() {
    try (InputStream input = HttpAdapter.class.getResourceAsStream("openapi.json")) {
      return JSON.readTree(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
