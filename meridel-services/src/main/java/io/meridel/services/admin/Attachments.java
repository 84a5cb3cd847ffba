package io.meridel.services.admin;

import static io.meridel.services.durable.DurablePins.formatPinName;

import io.meridel.protocol.Subscription;
import io.meridel.protocol.roster.Roster;
import io.meridel.protocol.runtime.Context;
import io.meridel.protocol.stream.StreamState;
import io.meridel.protocol.stream.StreamTable;
import io.meridel.services.admin.DurableSubscriptions.Attachment;
import io.meridel.services.admin.DurableSubscriptions.Resumption;
import io.meridel.services.durable.DurablePins;
import io.meridel.services.durable.LogSpace;
import io.meridel.services.durable.ReaderAttachment;
import io.meridel.services.durable.SessionPins;
import io.meridel.wire.ControlRecord.DurableCopy;
import io.meridel.wire.Frontier;
import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.peer.SubscriptionFrame.MatchPage;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The clients that are attached to this server's copies, one for each name at most. */
final class Attachments {
  /** {@code isFirst}: the client means whichever subscription has the name. */
  record Attached(
      Attachment attachment,
      Resumption resumption,
      boolean isFirst,
      boolean hasOwnCursor,
      Frontier acknowledgedCursor,
      @Nullable Frontier readCursor) {
    /** {@code readCursor} is where the client reads from, and is null until the confirmation. */
    boolean confirmed() {
      return readCursor != null;
    }

    boolean isStarting() {
      return isFirst && !confirmed();
    }

    Attached withNumber(long number) {
      return new Attached(
          attachment,
          new Resumption(resumption.identity(), number, resumption.skipped(), false),
          isFirst,
          hasOwnCursor,
          acknowledgedCursor,
          readCursor);
    }

    Attached confirm(Frontier skipped, Frontier cursor) {
      return new Attached(
          attachment,
          new Resumption(resumption.identity(), resumption.attachmentNumber(), skipped, false),
          isFirst,
          hasOwnCursor,
          acknowledgedCursor,
          cursor);
    }
  }

  private final Context context;
  private final Roster roster;
  private final StreamTable streams;
  private final DurablePins pins;
  private final LogSpace space;
  private final CopyPlacement placement;
  private final MatchFetcher fetcher;
  private final Map<String, Attached> attachmentsByName = new LinkedHashMap<>();

  /** See {@link ReaderAttachment#getBypassedCursor}. */
  private final Set<Attachment> bypassingAttachments = new HashSet<>();

  Attachments(DurableParts parts) {
    context = parts.context;
    roster = parts.roster;
    streams = parts.streams;
    pins = parts.pins;
    space = parts.space;
    placement = parts.placement;
    fetcher = parts.fetcher;
  }

  Resumption getResumption(String name) {
    return Objects.requireNonNull(attachmentsByName.get(name)).resumption();
  }

  Subscription openReader(
      String name, Frontier cursor, Function<Frontier, Subscription> journalOpener) {
    if (SessionPins.isPinName(name)) {
      return pins.openReader(name, cursor, journalOpener, new ReaderAttachment() {});
    }
    Attached attached = attachmentsByName.get(name);
    boolean partitioned = isPartitioned(name);
    return pins.openReader(
        name,
        cursor,
        journalOpener,
        new ReaderAttachment() {
          private boolean bypassed;

          @Override
          public boolean redirectClient(Frontier position) {
            return attached == null
                || !isAttached(name, attached.attachment())
                || Attachments.this.redirectClient(name, position);
          }

          @Override
          public boolean canFetchMatches(Frontier position) {
            return attached != null
                && isAttached(name, attached.attachment())
                && fetcher.canFetchMatches(name, position);
          }

          @Override
          public void fetchMatches(
              Frontier position, long previousQueryId, Consumer<MatchPage> callback) {
            fetcher.fetchMatches(name, position, previousQueryId, callback);
          }

          @Override
          public void onFetchFailed() {
            if (attached != null && isAttached(name, attached.attachment())) {
              endAttachment(name, DurableErrors.createFetchError(name));
            }
          }

          @Override
          public Frontier findAcknowledgedCursor() {
            DurableCopy local = pins.findCopy(name);
            return attached != null
                    && isAttached(name, attached.attachment())
                    && local != null
                    && streams.implies(attached.resumption().skipped(), local.skipped())
                ? local.cursor()
                : Frontier.EMPTY;
          }

          @Override
          public Frontier getBypassedCursor() {
            if (attached == null || !bypassingAttachments.contains(attached.attachment())) {
              return Frontier.EMPTY;
            }
            if (!partitioned) {
              return Objects.requireNonNullElse(attached.readCursor(), Frontier.EMPTY);
            }
            // A group's attachment outlasts the full log, and has a reader for each cursor.
            bypassed |=
                !space.hasFreeSpace()
                    && !attached.attachment().hasOwnCursor()
                    && !streams.covers(StreamState::getDelivered, cursor);
            return bypassed ? cursor : Frontier.EMPTY;
          }
        });
  }

  void detach(String name, Attachment attachment) {
    if (isAttached(name, attachment)) {
      attachmentsByName.remove(name);
      bypassingAttachments.remove(attachment);
    }
  }

  /** Ends the attachment, if other servers have the messages after {@code cursor}. */
  boolean redirectClient(String name, Frontier cursor) {
    DurableCopy local = pins.findCopy(name);
    List<Long> holders =
        local != null
                && attachmentsByName.containsKey(name)
                && streams.implies(cursor, local.cursor())
            ? placement.listCompleteHolders(local)
            : List.of();
    if (holders.isEmpty()) {
      return false;
    }
    endAttachment(name, createRedirection(name, holders));
    return true;
  }

  AdminException createRedirection(String name, List<Long> holders) {
    return new AdminException(
        ErrorCode.UNAVAILABLE,
        "server "
            + context.getSelf().name()
            + " lacks unacknowledged messages of "
            + formatPinName(name)
            + "; subscribe at one of "
            + roster.getSortedNames(holders));
  }

  /**
   * The copy {@code name} has filled the log. A reader that waits for its cursor acknowledges
   * nothing here, so this server can deliver that cursor only after the client has read elsewhere.
   * No server may have the copy's own cursor, which joins those of all sides, so a client that
   * started at that one reads here at once.
   */
  void endCursorWait(String name) {
    Attached attached = attachmentsByName.get(name);
    Frontier cursor = attached == null ? null : attached.readCursor();
    if (attached == null
        || cursor == null
        || (!isPartitioned(name) && streams.covers(StreamState::getDelivered, cursor))) {
      return;
    }
    if (!attached.hasOwnCursor()) {
      bypassingAttachments.add(attached.attachment());
      pins.wakeReaders();
    } else {
      endAttachment(
          name,
          new AdminException(
              ErrorCode.UNAVAILABLE,
              "the log of server "
                  + context.getSelf().name()
                  + " is full, so it cannot deliver the cursor of "
                  + formatPinName(name)
                  + "; subscribe at another server, or without a cursor"));
    }
  }

  void endAttachment(String name, AdminException cause) {
    Attached attached = attachmentsByName.remove(name);
    if (attached != null) {
      bypassingAttachments.remove(attached.attachment());
      attached.attachment().onEnded(cause);
    }
  }

  boolean isAttached(String name, Attachment attachment) {
    Attached attached = attachmentsByName.get(name);
    return attached != null && attached.attachment().equals(attachment);
  }

  @Nullable Attached findAttached(String name) {
    return attachmentsByName.get(name);
  }

  List<String> listNames() {
    return List.copyOf(attachmentsByName.keySet());
  }

  private boolean isPartitioned(String name) {
    DurableCopy copy = pins.findCopy(name);
    return copy != null && copy.findPartitioning().isPresent();
  }

  void putAttached(String name, Attached attached) {
    attachmentsByName.put(name, attached);
  }

  void markConfirmed(String name, Frontier skipped, Frontier cursor) {
    attachmentsByName.computeIfPresent(name, (_, attached) -> attached.confirm(skipped, cursor));
  }
}
