package io.meridel.cli.trace;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the servers know of one message. It is the JSON of {@code meridel trace}.
 *
 * @param state {@code stable}, {@code delivered}, {@code held}, {@code no_copy}, {@code timeout} or
 *     {@code not_found}
 * @param position the stream and sequence number of the copy that is described
 * @param holders the servers that have that copy on disk
 * @param unreachableSites the sites that the first server cannot reach, or in which no server has
 *     answered
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Trace(
    String id,
    String state,
    @Nullable String position,
    @Nullable String subject,
    @Nullable String site,
    @Nullable String acceptedAt,
    @Nullable String user,
    @Nullable String token,
    List<String> holders,
    @Nullable Wait waitingFor,
    List<String> unreachableSites,
    List<Server> servers) {

  /**
   * The predecessor of a held message.
   *
   * @param server where the message is held
   * @param reason as in the status, like {@code position}
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Wait(
      String server,
      String reason,
      String position,
      @Nullable String id,
      @Nullable String subject,
      @Nullable String site,
      List<String> holders) {}

  /** {@code state} is {@code delivered}, {@code held}, {@code absent} or {@code unreachable}. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Server(
      String id,
      String site,
      String state,
      boolean holder,
      boolean custodian,
      @Nullable String error) {}
}
