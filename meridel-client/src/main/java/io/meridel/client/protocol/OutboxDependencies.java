package io.meridel.client.protocol;

import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects what the servers had delivered when an app enqueued its messages. If such a server has
 * not answered, the query to the next one names it.
 */
public final class OutboxDependencies {
  private final Set<ServerContact> unqueriedContacts = new LinkedHashSet<>();
  private Frontier frontier = Frontier.EMPTY;
  private long position;
  private boolean queryPending;

  /** Counts the resets, each of which invalidates the position of a pending query. */
  private long generation;

  /** A {@code GetCurrentFrontier} request, which the caller repeats until a server answers it. */
  public static final class Query {
    private final @Nullable ServerContact contact;
    private final long position;
    private final long generation;

    /** Whether no earlier message waits for a further query. */
    private final boolean complete;

    private Query(
        @Nullable ServerContact contact, long position, long generation, boolean complete) {
      this.contact = contact;
      this.position = position;
      this.generation = generation;
      this.complete = complete;
    }

    /** A server ignores a list that contains itself, so the list has at most one server. */
    public PreviousServers describePreviousServers() {
      return ServerContact.describeServers(Stream.ofNullable(contact));
    }

    /** Records that the server of {@code current} has declined the query. */
    public void onDeclined(ServerContact current) {
      if (current.equals(contact)) {
        current.abandonIfStarting();
      }
    }

    boolean isComplete() {
      return complete;
    }
  }

  OutboxDependencies() {}

  void addContact(ServerContact contact) {
    unqueriedContacts.add(contact);
  }

  boolean hasUnqueriedContact() {
    return !unqueriedContacts.isEmpty();
  }

  /**
   * Returns the query for the messages up to {@code lastPosition}, or null while one is pending.
   */
  @Nullable Query startQuery(long lastPosition) {
    if (queryPending) {
      return null;
    }
    queryPending = true;
    ServerContact contact = null;
    Iterator<ServerContact> contacts = unqueriedContacts.iterator();
    if (contacts.hasNext()) {
      contact = contacts.next();
      contacts.remove();
    }
    return new Query(contact, lastPosition, generation, unqueriedContacts.isEmpty());
  }

  void applyAnswer(Query query, Frontier answer, ServerContact current) {
    queryPending = false;
    frontier = frontier.join(answer);
    if (query.contact != null && !query.contact.equals(current)) {
      frontier = frontier.join(query.contact.getFrontier());
    }
    if (query.complete && query.generation == generation) {
      position = query.position;
    }
  }

  /** Returns the last position whose dependencies are all in {@link #getFrontier}. */
  long getPosition() {
    return position;
  }

  Frontier getFrontier() {
    return frontier;
  }

  /** Later messages follow the ones of {@code assignment}, and so its dependency too. */
  void removeAssigned(OutboxState.Assignment assignment) {
    frontier = frontier.subtract(assignment.dependency());
  }

  /** Undoes {@link #removeAssigned} for a discarded message, which no later one follows. */
  void restoreAssigned(Frontier dependency) {
    frontier = frontier.join(dependency);
  }

  /** Forgets the positions, which a restored store gives to other messages. */
  void resetPosition() {
    generation++;
    position = 0;
  }
}
