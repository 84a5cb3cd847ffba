package io.meridel.services.admin;

import static io.meridel.services.durable.DurablePins.formatPinName;

import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Partitioning;
import io.meridel.wire.client.ErrorCode;
import java.util.List;
import java.util.Optional;

/** The refusals of requests about durable subscriptions. */
final class DurableErrors {
  private DurableErrors() {}

  static void checkLimit(String item, int count, int limit) {
    if (count > limit) {
      throw new AdminException(
          ErrorCode.LIMIT_EXCEEDED, count + " " + item + " exceed the limit of " + limit);
    }
  }

  static void checkOwner(String name, String owner, DurableSubscriptions.Caller caller) {
    if (!caller.admin() && !owner.equals(caller.user())) {
      throw new AdminException(
          ErrorCode.NOT_AUTHORIZED, formatPinName(name) + " belongs to another user");
    }
  }

  static AdminException createLimitError(DurableCopy copy) {
    return new AdminException(
        ErrorCode.LIMIT_EXCEEDED,
        formatPinName(copy.name())
            + " has ended: its unacknowledged messages exceeded its limit of "
            + copy.limitBytes()
            + " bytes, and are no longer kept; delete it to use the name again");
  }

  static AdminException createFetchError(String name) {
    return new AdminException(
        ErrorCode.UNAVAILABLE,
        formatPinName(name)
            + " was created twice, and the server with the messages that this one has skipped is unavailable");
  }

  static AdminException createCatchingUpError(String name) {
    return new AdminException(
        ErrorCode.UNAVAILABLE,
        "this server is catching up, and cannot tell yet whether "
            + formatPinName(name)
            + " exists");
  }

  static AdminException createSupersededError(String name) {
    return AdminException.createConflict(
        formatPinName(name) + " was attached by another subscriber");
  }

  static AdminException createMismatchError(DurableCopy copy, List<String> requestedTerms) {
    Optional<Partitioning> stored = copy.findPartitioning();
    Optional<Partitioning> requested = Partitioning.findInTerms(requestedTerms);
    String difference =
        stored.equals(requested)
            ? "the filters %s, not %s, and its cursor has passed messages that only other filters match"
                .formatted(
                    copy.listSubjectFilters(),
                    requestedTerms.stream().filter(term -> !Partitioning.isTerm(term)).toList())
            : "%s, and this subscriber asks for %s"
                .formatted(
                    stored.map(Partitioning::toString).orElse("no partitions"),
                    requested.map(Partitioning::toString).orElse("no partitions"));
    return AdminException.createConflict(
        formatPinName(copy.name())
            + " has "
            + difference
            + "; use another name, or delete it first");
  }

  static AdminException createDeletedError(String name) {
    return new AdminException(ErrorCode.NOT_FOUND, formatPinName(name) + " was deleted");
  }

  static AdminException createRecreatedError(String name) {
    return new AdminException(
        ErrorCode.NOT_FOUND,
        formatPinName(name)
            + " was deleted and created again, and this client cannot tell the two apart; subscribe again without a cursor, or upgrade the client to 0.3.0");
  }

  static AdminException createEarlierStartError(String name) {
    return AdminException.createConflict(
        formatPinName(name)
            + " was created twice, and the other creation needs messages that precede this client's start; subscribe again without a cursor to get them");
  }

  static AdminException createSkippedMessagesError(String name) {
    return new AdminException(
        ErrorCode.CURSOR_TRIMMED,
        formatPinName(name)
            + " was created twice, and no copy has all messages after both starts; subscribe from the earliest message to accept the gap and get the remaining ones");
  }

  static AdminException createNotFound(String name) {
    return new AdminException(ErrorCode.NOT_FOUND, formatPinName(name) + " does not exist");
  }
}
