package io.meridel.core.status;

import io.meridel.protocol.NodeStatus;
import io.meridel.protocol.custody.CustodyAudit;
import io.meridel.protocol.repair.DamageRepair;
import io.meridel.protocol.retention.Budget;
import io.meridel.protocol.retention.BudgetAdjuster;
import io.meridel.protocol.retention.FillForecast;
import io.meridel.protocol.retention.HistoryFloor;
import io.meridel.protocol.retention.SpaceLedger;
import io.meridel.protocol.subscription.CursorLeases;
import io.meridel.services.durable.DurablePins;
import io.meridel.storage.Log;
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
