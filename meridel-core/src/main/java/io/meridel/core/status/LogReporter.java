package io.meridel.core.status;

import io.meridel.core.NodeStatus;
import io.meridel.core.custody.CustodyAudit;
import io.meridel.core.durable.DurablePins;
import io.meridel.core.log.Log;
import io.meridel.core.repair.DamageRepair;
import io.meridel.core.retention.Budget;
import io.meridel.core.retention.BudgetAdjuster;
import io.meridel.core.retention.FillForecast;
import io.meridel.core.retention.HistoryFloor;
import io.meridel.core.retention.SpaceLedger;
import io.meridel.core.subscription.CursorLeases;
import io.meridel.wire.Ids;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Describes the space, the history and the damage of the log. */
public final class LogReporter {

  private final Log log;
  private final Budget budget;
  private final SpaceLedger ledger;
  private final BudgetAdjuster budgetAdjuster;
  private final FillForecast forecast;
  private final HistoryFloor floor;
  private final DurablePins pins;
  private final CursorLeases cursorLeases;
  private final DamageRepair repair;
  private final CustodyAudit custodyAudit;

  public LogReporter(
      Log log,
      Budget budget,
      SpaceLedger ledger,
      BudgetAdjuster budgetAdjuster,
      FillForecast forecast,
      HistoryFloor floor,
      DurablePins pins,
      CursorLeases cursorLeases,
      DamageRepair repair,
      CustodyAudit custodyAudit) {
    this.log = log;
    this.budget = budget;
    this.ledger = ledger;
    this.budgetAdjuster = budgetAdjuster;
    this.forecast = forecast;
    this.floor = floor;
    this.pins = pins;
    this.cursorLeases = cursorLeases;
    this.repair = repair;
    this.custodyAudit = custodyAudit;
  }

  void tick() {
    forecast.tick();
  }

  NodeStatus.LogStatus describeLog(List<String> blockers) {
    long pinnedBytes = budget.getPinnedBytes();

    List<String> pinnedBy = new ArrayList<>(pins.listLimiting());
    if (budget.isFull()) {
      cursorLeases.listLimitingClients().forEach(name -> pinnedBy.add("subscriber " + name));
    }
    blockers.forEach(name -> pinnedBy.add("server " + name));
    Map<String, Long> historyStart = new TreeMap<>();
    floor
        .getFrontier()
        .forEach((stream, sequence) -> historyStart.put(Ids.format(stream), sequence));
    return new NodeStatus.LogStatus(
        log.getUsedBytes(),
        budgetAdjuster.getTargetBytes(),
        pinnedBytes,
        ledger.hasCountedAllSegments(),
        pinnedBy,
        forecast.predictSeconds(),
        historyStart,
        repair.listDamage(),
        repair.getRepairedCount(),
        custodyAudit.countUnderReplicatedBytes(),
        custodyAudit.isAudited());
  }
}
