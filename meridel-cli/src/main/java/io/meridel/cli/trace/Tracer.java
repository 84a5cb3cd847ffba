package io.meridel.cli.trace;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.meridel.cli.status.RosterQuery;
import io.meridel.services.investigation.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds one copy of a message, and then asks every server what it has of that copy. */
final class Tracer {
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(5);

  /** Servers trim at different times, so one that has delivered a message may lack it. */
  private static final int MAX_JOURNAL_SEARCHES = 4;

  private final RosterQuery roster;
  private final Duration searchTimeout;

  /** The entries of the servers that have failed once. They are not asked again. */
  private final Map<String, ObjectNode> failuresByServer = new LinkedHashMap<>();

  private boolean timedOut;

  Tracer(RosterQuery roster, Duration searchTimeout) {
    this.roster = roster;
    this.searchTimeout = searchTimeout;
  }

  Trace traceMessage(String id) throws IOException, InterruptedException {
    String position = findPosition(List.of(roster.askFirst(createSearch(id, searchTimeout))));
    if (position != null) {
      return traceCopy(id, position);
    }
    List<ObjectNode> answers = askServers(_ -> true, createSearch(id, Duration.ZERO));
    String firstId = roster.getFirstStatus().path("id").asText();
    Set<String> passed =
        answers.stream()
            .filter(answer -> answer.path("passed").asBoolean())
            .sorted(Comparator.comparing(answer -> getId(answer).equals(firstId)))
            .map(Tracer::getId)
            .limit(MAX_JOURNAL_SEARCHES)
            .collect(Collectors.toSet());
    position =
        findPosition(
            askServers(
                server -> !server.equals(firstId) && (passed.isEmpty() || passed.contains(server)),
                createSearch(id, searchTimeout)));
    if (position != null) {
      return traceCopy(id, position);
    }
    String state = timedOut ? "timeout" : passed.isEmpty() ? "not_found" : "no_copy";
    return createTrace(id, state, null, answers, null);
  }

  Trace tracePosition(String position) throws IOException, InterruptedException {
    // Unlike an answer among many, this fails for a user who is no administrator.
    roster.askFirst(
        createRequest(createCommand("describe-copy").put("position", position), ANSWER_TIMEOUT));
    return traceCopy(null, position);
  }

  private Trace traceCopy(@Nullable String id, String position) throws InterruptedException {
    List<ObjectNode> answers = askAboutCopy(id, position);
    String state;
    if (hasAny(answers, "stable")) {
      state = "stable";
    } else if (hasAny(answers, "delivered") || hasAny(answers, "passed")) {
      state = "delivered";
    } else {
      state = hasAny(answers, "received") ? "held" : "not_found";
    }
    JsonNode message = findMessage(answers);
    return createTrace(
        id != null ? id : message.path("id").asText(position),
        id == null && message.isMissingNode() && hasAny(answers, "delivered") ? "no_copy" : state,
        position,
        answers,
        describeWait(answers));
  }

  private Trace createTrace(
      String id,
      String state,
      @Nullable String position,
      List<ObjectNode> answers,
      Trace.@Nullable Wait wait) {
    JsonNode message = findMessage(answers);
    Map<String, ObjectNode> entries = new LinkedHashMap<>();
    answers.forEach(answer -> entries.put(getId(answer), answer));
    failuresByServer.forEach(entries::putIfAbsent);
    return new Trace(
        id,
        state,
        position,
        message.path("subject").textValue(),
        message.path("site").textValue(),
        message.path("acceptedAt").textValue(),
        message.path("user").textValue(),
        message.path("token").textValue(),
        listHolders(answers),
        wait,
        listUnreachableSites(answers),
        entries.values().stream().map(Tracer::describeServer).toList());
  }

  private Trace.@Nullable Wait describeWait(List<ObjectNode> answers) throws InterruptedException {
    String firstId = roster.getFirstStatus().path("id").asText();
    ObjectNode holder =
        answers.stream()
            .filter(answer -> isHeld(answer) && answer.path("held").isObject())
            .min(Comparator.comparing(answer -> !getId(answer).equals(firstId)))
            .orElse(null);
    if (holder == null) {
      return null;
    }
    JsonNode held = holder.path("held");
    String position = held.path("waitingFor").asText();
    List<ObjectNode> copies = Position.isValid(position) ? askAboutCopy(null, position) : List.of();
    JsonNode message = findMessage(copies);
    List<String> holders = listHolders(copies);
    return new Trace.Wait(
        getId(holder),
        held.path("reason").asText(),
        position,
        message.path("id").textValue(),
        message.path("subject").textValue(),
        message.path("site").textValue(),
        holders.isEmpty()
            ? held.path("holders").valueStream().map(JsonNode::asText).toList()
            : holders);
  }

  private List<String> listUnreachableSites(List<ObjectNode> answers) {
    Set<String> answering =
        answers.stream().map(answer -> answer.path("site").asText()).collect(Collectors.toSet());
    Set<String> sites = new TreeSet<>();
    for (JsonNode site : roster.getFirstStatus().path("sites")) {
      if (!site.path("reachable").asBoolean() || !answering.contains(site.path("site").asText())) {
        sites.add(site.path("site").asText());
      }
    }
    return List.copyOf(sites);
  }

  private @Nullable String findPosition(List<ObjectNode> answers) {
    timedOut |= hasAny(answers, "timedOut");
    return answers.stream()
        .filter(answer -> answer.path("position").isTextual())
        .map(answer -> answer.path("position").asText())
        .findFirst()
        .orElse(null);
  }

  private List<ObjectNode> askAboutCopy(@Nullable String id, String position)
      throws InterruptedException {
    ObjectNode request = createCommand("describe-copy").put("position", position);
    return askServers(
        _ -> true, createRequest(id == null ? request : request.put("id", id), ANSWER_TIMEOUT));
  }

  /** Returns the answers of the servers that gave one. */
  private List<ObjectNode> askServers(Predicate<String> selector, RosterQuery.Request request)
      throws InterruptedException {
    List<ObjectNode> entries =
        roster.askServers(selector.and(server -> !failuresByServer.containsKey(server)), request);
    entries.stream()
        .filter(entry -> entry.has("error"))
        .forEach(entry -> failuresByServer.put(getId(entry), entry));
    return entries.stream().filter(entry -> !entry.has("error")).toList();
  }

  private static Trace.Server describeServer(ObjectNode entry) {
    String state;
    if (entry.has("error")) {
      state = "unreachable";
    } else if (isDelivered(entry)) {
      state = "delivered";
    } else {
      state = isHeld(entry) ? "held" : "absent";
    }
    return new Trace.Server(
        getId(entry),
        entry.path("site").asText(),
        state,
        entry.path("onDisk").asBoolean(),
        entry.path("custodian").asBoolean(),
        entry.path("error").textValue());
  }

  private static boolean isDelivered(ObjectNode answer) {
    return answer.path("delivered").asBoolean() || answer.path("passed").asBoolean();
  }

  private static boolean isHeld(ObjectNode answer) {
    return answer.path("received").asBoolean() && !isDelivered(answer);
  }

  private static List<String> listHolders(List<ObjectNode> answers) {
    return answers.stream()
        .filter(answer -> answer.path("onDisk").asBoolean())
        .map(Tracer::getId)
        .toList();
  }

  private static JsonNode findMessage(List<ObjectNode> answers) {
    return answers.stream()
        .map(answer -> answer.path("message"))
        .filter(JsonNode::isObject)
        .findFirst()
        .orElse(MissingNode.getInstance());
  }

  private static boolean hasAny(List<ObjectNode> answers, String flag) {
    return answers.stream().anyMatch(answer -> answer.path(flag).asBoolean());
  }

  private static String getId(ObjectNode answer) {
    return answer.path("id").asText();
  }

  private static RosterQuery.Request createSearch(String id, Duration timeout) {
    return createRequest(
        createCommand("find-message").put("id", id).put("timeoutMillis", timeout.toMillis()),
        timeout.plus(ANSWER_TIMEOUT));
  }

  private static ObjectNode createCommand(String name) {
    return JsonNodeFactory.instance.objectNode().put("command", name);
  }

  private static RosterQuery.Request createRequest(ObjectNode command, Duration timeout) {
    String text = command.toString();
    return new RosterQuery.Request("trace", timeout, client -> client.sendAdminRequest(text));
  }
}
