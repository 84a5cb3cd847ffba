package io.meridel.http;

import io.meridel.server.session.IssuedProducer;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.MessageId;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The producer ids of this server process that take new messages. Thread-safe. */
final class Producers {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int MAX_IDLE_IDS_PER_USER = 1024;

  private final int maxIssuedCount;

  /**
   * In the order of their use. Only the process that issued an id knows which numbers are used, so
   * all others take only its resends.
   */
  private final LinkedHashMap<Key, IssuedProducer> issued = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * The next ids for messages that the server numbers. Every server keeps a mark for each producer
   * forever, so requests reuse them.
   */
  private final Map<String, ArrayDeque<MessageId>> idleIdsByUser = new HashMap<>();

  private record Key(String user, String producer) {}

  Producers(int maxIssuedCount) {
    this.maxIssuedCount = maxIssuedCount;
  }

  static IssuedProducer createUnlisted(String user) {
    return new IssuedProducer(user, RANDOM.nextLong());
  }

  /** Returns the text of a new id for a client that numbers its messages. */
  synchronized String issueProducer(String user) {
    IssuedProducer producer = createUnlisted(user);
    issued.put(new Key(user, producer.getText()), producer);
    if (issued.size() > maxIssuedCount) {
      issued.pollFirstEntry();
    }
    return producer.getText();
  }

  /** Callers synchronize on the result. */
  synchronized @Nullable IssuedProducer findIssued(String user, String producer) {
    return issued.get(new Key(user, producer));
  }

  /** Ends the new messages of an id with a number that may be missing for good. */
  synchronized void retireIssued(String user, String producer) {
    issued.remove(new Key(user, producer));
  }

  /** Returns the next id of a producer that nobody else uses. */
  synchronized MessageId acquireId(String user) {
    ArrayDeque<MessageId> ids = idleIdsByUser.get(user);
    return ids == null || ids.isEmpty()
        ? new MessageId(ProducerId.generate(RANDOM), 1)
        : ids.removeLast();
  }

  /**
   * This server must have delivered all messages before {@code nextId}. Every later message here
   * follows those anyway, so the id adds no dependency.
   */
  synchronized void releaseId(String user, MessageId nextId) {
    ArrayDeque<MessageId> ids = idleIdsByUser.computeIfAbsent(user, _ -> new ArrayDeque<>());
    if (ids.size() < MAX_IDLE_IDS_PER_USER) {
      ids.add(nextId);
    }
  }
}
