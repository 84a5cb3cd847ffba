package io.meridel.services.retained;

import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.RetainedPage;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.StreamSupport;

/**
 * Converts between states and sequences of pages. The consecutive messages of a subject replace its
 * earlier ones, and one with no payload stands for a subject that has none.
 */
final class StatePages {
  private static final MessageId NO_ID = new MessageId(new ProducerId(0, 0), 0);
  private static final RetainedMessage.Origin NO_ORIGIN =
      new RetainedMessage.Origin(0, "", Frontier.EMPTY, 0);

  private StatePages() {}

  /** Returns the present messages of {@code subjects}. */
  static Iterator<List<RetainedMessage>> iterateChanges(RetainedState state, Set<String> subjects) {
    // Sorted pages are cheaper to build and to apply.
    return subjects.stream()
        .sorted()
        .map(
            subject -> {
              List<RetainedMessage> messages = state.getMessages(subject);
              return messages.isEmpty() ? List.of(createTombstone(subject)) : messages;
            })
        .iterator();
  }

  /** Returns each message of {@code state} as a group of its own, for {@link #appendPage}. */
  static Iterator<List<RetainedMessage>> iterateMessages(RetainedState state) {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(state.iterateFrom(""), Spliterator.ORDERED), false)
        .flatMap(messages -> messages.stream().map(List::of))
        .iterator();
  }

  /** Encodes whole groups until they count {@code targetBytes}. */
  static byte[] encodePage(Iterator<List<RetainedMessage>> subjects, long targetBytes) {
    List<RetainedMessage> messages = new ArrayList<>();
    for (long byteCount = 0; byteCount < targetBytes && subjects.hasNext(); ) {
      List<RetainedMessage> next = subjects.next();
      messages.addAll(next);
      byteCount += RetainedState.sumBytes(next);
    }
    return RetainedPage.encodeMessages(messages);
  }

  static RetainedState applyPage(
      RetainedState state,
      byte[] page,
      Map<RetainedMessage.Origin, RetainedMessage.Origin> knownOrigins) {
    return applyMessages(state, RetainedPage.decodeMessages(page, knownOrigins));
  }

  /** Adds a page of a whole state, whose first subject may continue that of the previous page. */
  static RetainedState appendPage(
      RetainedState state,
      byte[] page,
      Map<RetainedMessage.Origin, RetainedMessage.Origin> knownOrigins) {
    List<RetainedMessage> messages =
        new ArrayList<>(RetainedPage.decodeMessages(page, knownOrigins));
    if (!messages.isEmpty()) {
      messages.addAll(0, state.getMessages(messages.getFirst().subject()));
    }
    return applyMessages(state, messages);
  }

  private static RetainedState applyMessages(RetainedState state, List<RetainedMessage> messages) {
    Map<String, List<RetainedMessage>> changes = new LinkedHashMap<>();
    int start = 0;
    for (int end = 1; end <= messages.size(); end++) {
      RetainedMessage first = messages.get(start);
      if (end == messages.size() || !messages.get(end).subject().equals(first.subject())) {
        changes.put(
            first.subject(),
            first.payload().length == 0 ? List.of() : messages.subList(start, end));
        start = end;
      }
    }
    return state.withMessages(changes);
  }

  private static RetainedMessage createTombstone(String subject) {
    return new RetainedMessage(
        subject, NO_ID, NO_ORIGIN, 0, Frontier.EMPTY, 0, new byte[0], new byte[0], "");
  }
}
