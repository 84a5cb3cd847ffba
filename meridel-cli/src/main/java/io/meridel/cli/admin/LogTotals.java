package io.meridel.cli.admin;

import io.meridel.storage.BatchLocation;
import io.meridel.storage.LogInspector;
import io.meridel.wire.BatchHeader;
import java.io.PrintWriter;

/** Counts the records of a data directory, and prints its damage. */
class LogTotals implements LogInspector.Visitor {
  private final PrintWriter damageOutput;
  private String owner = "";
  private long batchCount;
  private long messageCount;
  private long journalCount;
  private long damageCount;

  LogTotals(PrintWriter damageOutput) {
    this.damageOutput = damageOutput;
  }

  @Override
  public void onOwner(long clusterId, String serverName, long diskId) {
    owner = serverName;
  }

  @Override
  public void onBatch(BatchLocation location, BatchHeader header) {
    batchCount++;
    messageCount += header.controlRecords().isEmpty() ? header.countMessages() : 0;
  }

  @Override
  public void onJournal(long index, byte[] record) {
    journalCount++;
  }

  @Override
  public void onDamage(String description) {
    damageCount++;
    damageOutput.println("damaged: " + description);
  }

  long getDamageCount() {
    return damageCount;
  }

  String describe() {
    return "server %s has %d intact batches with %d message copies, and %d journal records"
        .formatted(owner, batchCount, messageCount, journalCount);
  }
}
