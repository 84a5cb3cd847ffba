package io.meridel.core.admin;

import io.meridel.core.journal.Journal;
import io.meridel.core.journal.JournalRecord;
import io.meridel.core.retention.Budget;
import io.meridel.core.retention.BudgetAdjuster;
import io.meridel.core.runtime.Context;
import io.meridel.wire.ControlRecord.ConfigEntry;
import java.util.List;

/**
 * This server's log budget. The latest change applies, whether it came from the cluster file, a
 * command at this server or the {@link ReplicatedConfig}.
 */
public final class BudgetSetting {
  /** The name in the key of a budget for all servers. No server name has this character. */
  public static final String ALL_SERVERS = "*";

  private final Context context;
  private final Journal journal;
  private final Budget budget;
  private final BudgetAdjuster adjuster;
  private final ReplicatedConfig config;
  private final List<String> keys;
  private final long configuredBytes;
  private JournalRecord.BudgetChanged current;
  private long handledVersion;
  private long diskBytes = Long.MAX_VALUE;

  public BudgetSetting(
      Context context,
      Journal journal,
      Budget budget,
      BudgetAdjuster adjuster,
      ReplicatedConfig config) {
    this.context = context;
    this.journal = journal;
    this.budget = budget;
    this.adjuster = adjuster;
    this.config = config;
    keys = List.of(formatKey(ALL_SERVERS), formatKey(context.getSelf().name()));
    configuredBytes = context.getLog().getBudgetBytes();
    current = new JournalRecord.BudgetChanged(configuredBytes, configuredBytes);
  }

  /** Returns the key of a replicated budget, whose value is a decimal number of bytes. */
  public static String formatKey(String serverName) {
    return "budget/" + serverName;
  }

  /** Sets the size of the file system, which no later budget may exceed. */
  public void setDiskBytes(long byteCount) {
    diskBytes = byteCount;
  }

  /** Throws an {@link AdminException} unless this server can adopt {@code budgetBytes}. */
  public void checkBudget(long budgetBytes) {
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
    long pinnedBytes = budget.getPinnedBytes();
    if (budgetBytes < context.getLog().getBudgetBytes() && pinnedBytes > budgetBytes / 4 * 3) {
      throw AdminException.createConflict(
          pinnedBytes
              + " bytes cannot be freed, which is over 3/4 of a budget of "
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
    for (String key : keys) {
      ConfigEntry entry = config.findEntry(key);
      if (entry != null && entry.version() > handledVersion) {
        handledVersion = entry.version();
        try {
          changeBudget(Long.parseLong(entry.value()), () -> {});
        } catch (AdminException refusal) {
          context.logWarning("keeping the log budget: " + refusal.getMessage());
        }
        journal.append(createHandledEvent());
      }
    }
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
    if (current.configuredBytes() != configuredBytes) {
      current = new JournalRecord.BudgetChanged(configuredBytes, configuredBytes);
      journal.append(current);
    } else if (current.budgetBytes() != configuredBytes) {
      context.logInfo(
          "the log budget is " + current.budgetBytes() + " bytes, as an operator set it");
      adjuster.restoreTargetBytes(current.budgetBytes());
    }
  }
}
