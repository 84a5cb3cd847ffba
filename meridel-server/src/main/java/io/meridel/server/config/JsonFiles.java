package io.meridel.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.core.util.DefaultIndenter;
import com.fasterxml.jackson.core.util.DefaultPrettyPrinter;
import com.fasterxml.jackson.core.util.Separators;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and formats the JSON files that operators edit, with errors that name the key. */
public final class JsonFiles {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.AUTO_DETECT_IS_GETTERS)
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_EMPTY, JsonInclude.Include.ALWAYS))
          .build();

  private JsonFiles() {}

  /** Reads {@code file}, or throws a {@link ConfigException} that names the file and the cause. */
  public static <T extends Record> T read(Path file, Class<T> type) {
    try (InputStream input = Files.newInputStream(file)) {
      JsonNode tree = MAPPER.readTree(input);
      if (!tree.isObject()) {
        throw new ConfigException("the file must contain one JSON object");
      }
      return bind(tree, type);
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String position =
          location == null
              ? ""
              : ", line " + location.getLineNr() + ", column " + location.getColumnNr();
      throw new ConfigException(file + position + ": invalid JSON: " + e.getOriginalMessage());
    } catch (NoSuchFileException e) {
      throw new ConfigException(file + ": no such file");
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot read the file: " + e);
    } catch (ConfigException e) {
      throw new ConfigException(file + ": " + e.getMessage());
    }
  }

  /** Formats {@code value} with indentation and without empty entries. */
  public static String format(Record value) throws IOException {
    DefaultPrettyPrinter printer =
        new DefaultPrettyPrinter(
                Separators.createDefaultInstance()
                    .withObjectFieldValueSpacing(Separators.Spacing.AFTER))
            .withArrayIndenter(DefaultIndenter.SYSTEM_LINEFEED_INSTANCE);
    return MAPPER.writer(printer).writeValueAsString(value) + "\n";
  }

  /** Formats {@code value} on one line, for {@link #parse}. */
  public static String formatLine(Record value) {
    return MAPPER.valueToTree(value).toString();
  }

  /** Throws a {@link ConfigException} that names the cause if {@code json} is no {@code type}. */
  public static <T extends Record> T parse(String json, Class<T> type) {
    try {
      JsonNode tree = MAPPER.readTree(json);
      if (!tree.isObject()) {
        throw new ConfigException("expected a JSON object for " + type.getSimpleName());
      }
      return bind(tree, type);
    } catch (JsonProcessingException e) {
      throw new ConfigException("invalid JSON: " + e.getOriginalMessage());
    }
  }

  /** Jackson passes null for an absent key. */
  public static void requireKey(String key, @Nullable Object value) {
    if (value == null) {
      throw new ConfigException("key \"" + key + "\" is missing");
    }
  }

  static <T extends Record> T override(T base, Map<String, Object> overrides, Class<T> type) {
    ObjectNode tree = MAPPER.valueToTree(base);
    overrides.forEach((key, value) -> tree.set(key, MAPPER.valueToTree(value)));
    return bind(tree, type);
  }

  private static <T> T bind(JsonNode tree, Class<T> type) {
    rejectUnknownKeys(tree, type, "");
    try {
      return MAPPER.treeToValue(tree, type);
    } catch (JsonProcessingException e) {
      throw new ConfigException(describeError(e, tree));
    }
  }

  /** Jackson runs a constructor first, which would report a misspelled key as a missing one. */
  private static void rejectUnknownKeys(JsonNode tree, Type type, String path) {
    if (tree.isArray() && type instanceof ParameterizedType list) {
      for (int index = 0; index < tree.size(); index++) {
        rejectUnknownKeys(tree.get(index), list.getActualTypeArguments()[0], path + "/" + index);
      }
    } else if (tree.isObject() && type instanceof Class<?> plain && plain.isRecord()) {
      Map<String, Type> keys = new LinkedHashMap<>();
      for (RecordComponent component : plain.getRecordComponents()) {
        keys.put(component.getName(), component.getGenericType());
      }
      for (Map.Entry<String, JsonNode> entry : tree.properties()) {
        Type valueType = keys.get(entry.getKey());
        if (valueType == null) {
          throw new ConfigException(
              prefix(
                  path, "unknown key \"" + entry.getKey() + "\"; valid keys are " + keys.keySet()));
        }
        rejectUnknownKeys(entry.getValue(), valueType, path + "/" + entry.getKey());
      }
    }
  }

  private static String describeError(JsonProcessingException error, JsonNode tree) {
    StringBuilder path = new StringBuilder();
    if (error instanceof JsonMappingException mapping) {
      for (JsonMappingException.Reference step : mapping.getPath()) {
        path.append('/')
            .append(
                step.getFieldName() != null
                    ? step.getFieldName()
                    : String.valueOf(step.getIndex()));
      }
    }
    String cause = error.getOriginalMessage();
    if (error.getCause() instanceof IllegalArgumentException invalid) {
      cause = String.valueOf(invalid.getMessage());
    } else if (error instanceof MismatchedInputException mismatch
        && mismatch.getTargetType() != null) {
      JsonNode value = tree.at(path.toString());
      String found =
          value.isMissingNode()
              ? "no value"
              : value.isContainerNode()
                  ? "an " + value.getNodeType().name().toLowerCase(Locale.ROOT)
                  : value.toString();
      cause = "expected " + describeType(mismatch.getTargetType()) + " but found " + found;
    }
    return prefix(path.toString(), cause);
  }

  private static String describeType(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "Object" -> "a value, or no such key,";
      case "int" -> "an integer";
      case "boolean", "Boolean" -> "true or false";
      case "String" -> "a string";
      case "ByteSize" -> "a size with a unit, such as \"256MiB\",";
      case "Address" -> "\"host:port\"";
      case "ArrayList" -> "an array";
      default -> "an object";
    };
  }

  private static String prefix(String path, String message) {
    return path.isEmpty() ? message : path.substring(1) + ": " + message;
  }
}
