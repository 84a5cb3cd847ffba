package io.meridel.services.admin;

import io.meridel.protocol.journal.Journal;
import io.meridel.protocol.journal.JournalRecord;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.BudgetAdjuster;
import io.meridel.protocol.runtime.Context;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * This server's log budget. The latest change applies, whether it came from the cluster file, a
 * command at this server or the {@link ReplicatedConfig}.
 */
public final class BudgetSetting {
  /** The name in the key of a budget for all servers. No server name has this character. */
  public static final String ALL_SERVERS = "*";

  /** Each server states under this key for which configured budget the latest entry applies. */
  private static final String BASIS_PREFIX = "budget-basis/";

  /** The configured budget of a cluster file that has none. */
  private static final long UNCONFIGURED = 0;

  /** The basis of an entry that a later change has overridden. */
  private static final long OVERRIDDEN = -1;

  private final Context context;
  private final ConfigAnnouncer announcer;
  private final LongSupplier retainedBytes;
  private final BooleanSupplier isCatchUpPending;
  private final Journal journal;
  private final Budget budget;
  private final BudgetAdjuster adjuster;
  private final ReplicatedConfig config;
  private final List<String> keys;
  private final long configuredBytes;
  private final long startBytes;

  /** Its two values are equal unless an operator has set the budget. */
  private JournalRecord.BudgetChanged current;

  private long handledVersion;
  private String announcedBasis = "";
  private boolean startedEmpty;

  public BudgetSetting(
      Context context,
      Journal journal,
      Budget budget,
      BudgetAdjuster adjuster,
      ReplicatedConfig config,
      ConfigAnnouncer announcer,
      BooleanSupplier isCatchUpPending,
      LongSupplier retainedBytes) {
    this.retainedBytes = retainedBytes;
    this.announcer = announcer;
    this.isCatchUpPending = isCatchUpPending;
    this.context = context;
    this.journal = journal;
    this.budget = budget;
    this.adjuster = adjuster;
    this.config = config;
    keys = List.of(formatKey(ALL_SERVERS), formatKey(context.getSelf().name()));
    configuredBytes =
        context.getConfig().host().defaultBudget()
            ? UNCONFIGURED
            : context.getLog().getBudgetBytes();
    startBytes = context.getLog().getBudgetBytes();
    current = new JournalRecord.BudgetChanged(configuredBytes, configuredBytes);
  }

  /** Returns the key of a replicated budget, whose value is a decimal number of bytes. */
  public static String formatKey(String serverName) {
    return "budget/" + serverName;
  }

  /** Throws an {@link AdminException} unless this server can adopt {@code budgetBytes}. */
  public void checkBudget(long budgetBytes) {
    long diskBytes = context.getConfig().host().fileSystemBytes().getAsLong();
    if (budgetBytes > diskBytes) {
      throw AdminException.createConflict(
          "a budget of "
              + budgetBytes
              + " bytes exceeds the file system of "
              + context.getSelf().name()
              + ", which has "
              + diskBytes
              + " bytes");
    }
    // Replaced values and a rewrite take the retained state's files to three times its size.
    long rewriteBytes = 2 * retainedBytes.getAsLong();
    long pinnedBytes = budget.getPinnedBytes();
    if (budgetBytes < context.getLog().getBudgetBytes()
        && pinnedBytes + rewriteBytes > budgetBytes / 4 * 3) {
      throw AdminException.createConflict(
          pinnedBytes
              + " bytes cannot be freed and "
              + rewriteBytes
              + " are needed to rewrite the retained state, which is over 3/4 of a budget of "
              + budgetBytes
              + " bytes; see log.pinnedBy in the status");
    }
  }

  /** Changes the budget, also for later starts until the configured budget is changed. */
  public void changeBudget(long budgetBytes, Runnable onDurable) {
    checkBudget(budgetBytes);
    current = new JournalRecord.BudgetChanged(budgetBytes, configuredBytes);
    adjuster.setTargetBytes(budgetBytes);
    journal.append(current, onDurable);
    context.logInfo("the log budget is now " + budgetBytes + " bytes");
  }

  void tick() {
    Optional<ConfigEntry> latest =
        keys.stream()
            .map(config::findEntry)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(ConfigEntry::version));
    if (isCatchUpPending.getAsBoolean()) {
      startedEmpty = true;
      latest.ifPresent(this::raiseProvisionally);
      return;
    }
    if (startedEmpty) {
      adjuster.setTargetBytes(getRecordedBytes());
    }
    latest.ifPresent(this::handleEntry);
    startedEmpty = false;
  }

  /** The catch-up may need a raised budget. A lower one waits, since it would trim history. */
  private void raiseProvisionally(ConfigEntry entry) {
    long budgetBytes = Long.parseLong(entry.value());
    if (budgetBytes > adjuster.getTargetBytes()
        && isInForce(entry)
        && budgetBytes <= context.getConfig().host().fileSystemBytes().getAsLong()) {
      adjuster.setTargetBytes(budgetBytes);
    }
  }

  private long getRecordedBytes() {
    return current.budgetBytes() == UNCONFIGURED ? startBytes : current.budgetBytes();
  }

  private void handleEntry(ConfigEntry entry) {
    long budgetBytes = Long.parseLong(entry.value());
    if (entry.version() > handledVersion) {
      handledVersion = entry.version();
      try {
        if (!startedEmpty || isInForce(entry)) {
          changeBudget(budgetBytes, () -> {});
        }
      } catch (AdminException refusal) {
        context.logWarning("keeping the log budget: " + refusal.getMessage());
      }
      journal.append(createHandledEvent());
    }
    String basis =
        formatBasis(entry, adjuster.getTargetBytes() == budgetBytes ? configuredBytes : OVERRIDDEN);
    if (!basis.equals(announcedBasis)) {
      announcedBasis = basis;
      announcer.announceEntry(BASIS_PREFIX + context.getSelf().name(), basis);
    }
  }

  /**
   * An empty log cannot tell whether the cluster file has changed since {@code entry}. The basis
   * that this server stated does, or for a new server that of the others.
   */
  private boolean isInForce(ConfigEntry entry) {
    List<String> bases = listBases(entry, (BASIS_PREFIX + context.getSelf().name())::equals);
    if (bases.isEmpty()) {
      bases = listBases(entry, key -> key.startsWith(BASIS_PREFIX));
    }
    return bases.isEmpty() || bases.contains(formatBasis(entry, configuredBytes));
  }

  private List<String> listBases(ConfigEntry entry, Predicate<String> keyFilter) {
    return config.listRecords().stream()
        .map(ConfigEntry.class::cast)
        .filter(basis -> keyFilter.test(basis.key()))
        .map(ConfigEntry::value)
        .filter(value -> value.startsWith(entry.version() + " "))
        .toList();
  }

  private static String formatBasis(ConfigEntry entry, long basisBytes) {
    return entry.version() + " " + basisBytes;
  }

  JournalRecord.BudgetChanged getCurrent() {
    return current;
  }

  JournalRecord.BudgetEntryHandled createHandledEvent() {
    return new JournalRecord.BudgetEntryHandled(handledVersion);
  }

  void restore(JournalRecord.BudgetChanged changed) {
    current = changed;
  }

  void restore(JournalRecord.BudgetEntryHandled handled) {
    handledVersion = handled.version();
  }

  void completeRecovery() {
    // Releases before 0.3.0 recorded the computed default as the configured budget.
    boolean kept =
        current.budgetBytes() != current.configuredBytes()
            && (current.configuredBytes() == configuredBytes
                || current.configuredBytes() == startBytes)
            && current.budgetBytes() <= context.getConfig().host().fileSystemBytes().getAsLong();
    var next =
        new JournalRecord.BudgetChanged(
            kept ? current.budgetBytes() : configuredBytes, configuredBytes);
    if (!next.equals(current)) {
      current = next;
      journal.append(current);
    }
    if (kept) {
      context.logInfo(
          "the log budget is " + current.budgetBytes() + " bytes, as an operator set it");
      adjuster.restoreTargetBytes(current.budgetBytes());
    }
  }
}
