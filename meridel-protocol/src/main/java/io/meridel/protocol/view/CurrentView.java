package io.meridel.protocol.view;

import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.roster.Roster;
import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The regular view that this server installed last. */
public final class CurrentView {
  private JournalRecord.Installed installed =
      new JournalRecord.Installed(Ids.NONE, List.of(), List.of(), List.of(), Frontier.EMPTY);
  private Set<Long> members = new HashSet<>();
  private long digest;

  /** Returns a view id above {@code highestViewId}: a counter and 32 random bits. */
  public static long generateId(long highestViewId, RandomGenerator random) {
    return (((highestViewId >>> Integer.SIZE) + 1) << Integer.SIZE)
        | Integer.toUnsignedLong(random.nextInt());
  }

  public JournalRecord.Installed getInstalled() {
    return installed;
  }

  public long getId() {
    return installed.viewId();
  }

  /** Returns the member ids in ascending order. */
  public List<Long> getMembers() {
    return installed.members();
  }

  public boolean contains(long server) {
    return members.contains(server);
  }

  /** Returns the digest of the members. */
  public long getDigest() {
    return digest;
  }

  public void set(JournalRecord.Installed view) {
    installed = view;
    members = new HashSet<>(view.members());
    digest = Roster.computeDigest(members);
  }
}
