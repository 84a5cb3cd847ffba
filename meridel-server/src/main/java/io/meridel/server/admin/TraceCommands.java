package io.meridel.server.admin;

import static io.meridel.server.admin.AdminRequests.readText;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.core.node.Node;
import io.meridel.protocol.NodeStatus;
import io.meridel.server.config.LocalConfig;
import io.meridel.server.loop.NodeLoop;
import io.meridel.server.session.AdminCommands;
import io.meridel.services.investigation.Investigation;
import io.meridel.services.investigation.Position;
import io.meridel.wire.Batch;
import io.meridel.wire.BatchHeader;
import io.meridel.wire.Ids;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageBlock;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageIdResolver;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.MessageUsers;
import io.meridel.wire.message.Timestamps;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers the requests of {@code meridel trace}, which asks each server about its own log. */
public final class TraceCommands {
  private static final long MAX_SEARCH_MILLIS = 600_000;

  /**
   * The pause between two steps of a search, which leaves at least half of the thread to others.
   */
  private static final long STEP_PAUSE_MILLIS = 1;

  private final LocalConfig config;
  private final NodeLoop loop;

  /** {@code id} and {@code clusterId} name this server, as in its status. */
  public record SearchReply(
      String id, String clusterId, boolean passed, @Nullable String position, boolean timedOut) {}

  /**
   * What this server has of a position.
   *
   * @param passed whether some copy of the requested message is delivered here
   * @param held why the position's stream waits
   */
  public record CopyReply(
      String id,
      String clusterId,
      boolean passed,
      @JsonUnwrapped Investigation.CopyState state,
      @Nullable Content message,
      NodeStatus.@Nullable HeldStatus held) {}

  /** A control record has no subject. */
  public record Content(
      String id,
      @Nullable String subject,
      String site,
      String acceptedAt,
      @Nullable String user,
      String token) {}

  public TraceCommands(LocalConfig config, NodeLoop loop) {
    this.config = config;
    this.loop = loop;
  }

  public void registerWith(AdminCommands commands) {
    commands.register("find-message", this::findMessage);
    commands.register("describe-copy", this::describeCopy);
  }

  /** With a {@code timeoutMillis} of 0, only {@code passed} has a meaning. */
  private CompletableFuture<?> findMessage(JsonNode request) {
    MessageId id = MessageId.parse(readText(request, "id"));
    long timeoutMillis = Math.clamp(request.path("timeoutMillis").asLong(), 0, MAX_SEARCH_MILLIS);
    CompletableFuture<Investigation.SearchResult> search = new CompletableFuture<>();
    return loop.call(
            node -> {
              node.getInvestigation()
                  .findMessage(
                      id,
                      TimeUnit.MILLISECONDS.toMicros(timeoutMillis) / config.settings().timeScale(),
                      CompletableFuture.delayedExecutor(
                              STEP_PAUSE_MILLIS, TimeUnit.MILLISECONDS, loop)
                          ::execute,
                      search::complete);
              return node.getInvestigation().hasPassed(id);
            })
        .thenCompose(
            passed ->
                search.thenApply(
                    result ->
                        new SearchReply(
                            config.server().id(),
                            config.cluster().clusterId(),
                            passed,
                            result.position() == null ? null : result.position().toString(),
                            result.timedOut())));
  }

  private CompletableFuture<?> describeCopy(JsonNode request) {
    Position position = Position.parse(readText(request, "position"));
    MessageId id = request.has("id") ? MessageId.parse(readText(request, "id")) : null;
    CompletableFuture<Optional<Batch>> batch = new CompletableFuture<>();
    // The batch is only borrowed, so this stage must exist before the read.
    CompletableFuture<CopyReply> reply =
        batch.thenApply(
            found ->
                createReply(
                    loop.getNode(),
                    position,
                    id,
                    found.map(value -> readContent(value, position)).orElse(null)));
    return CompletableFuture.runAsync(
            () ->
                loop.getNode()
                    .getInvestigation()
                    .readBatch(position, found -> batch.complete(Optional.ofNullable(found))),
            loop)
        .thenCompose(_ -> reply);
  }

  private CopyReply createReply(
      Node node, Position position, @Nullable MessageId id, @Nullable Content content) {
    Investigation.CopyState state = node.getInvestigation().describeCopy(position);
    String stream = Ids.format(position.stream());
    return new CopyReply(
        config.server().id(),
        config.cluster().clusterId(),
        id != null && node.getInvestigation().hasPassed(id),
        state,
        content,
        state.delivered()
            ? null
            : node.getStatus().held().stream()
                .filter(held -> held.stream().equals(stream))
                .findFirst()
                .orElse(null));
  }

  private Content readContent(Batch batch, Position position) {
    BatchHeader header = batch.header();
    int index = Math.toIntExact(position.sequence() - header.firstSequence());
    String subject = null;
    String user = "";
    if (header.controlRecords().isEmpty()) {
      MessageBlock body = MessageBlock.parseBody(batch.getBody());
      MessageReader reader = body.createReader();
      reader.advanceTo(index);
      subject = reader.getSubject();
      user = MessageUsers.read(header, body).getUser(index);
    }
    return new Content(
        new MessageIdResolver(header.runs()).resolveId(index).toString(),
        subject,
        header.site(),
        Timestamps.format(header.timestampMillis()),
        user.isEmpty() ? null : user,
        new Token(config.cluster().computeClusterId(), header.getToken(position.sequence()))
            .toString());
  }
}
