package io.meridel.protocol.sequencing;

import io.meridel.protocol.Publisher;
import io.meridel.wire.Frontier;
import io.meridel.wire.PreviousServers;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.SharedBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Delays the runs of a session whose client has no frontier from its previous servers, until the
 * first run can follow all that those servers have delivered.
 */
final class FailoverPublisher implements Publisher {
  private record Run(long firstSequence, int count, Frontier token, SharedBuffer block) {}

  private final Publishing publishing;
  private final PreviousServers previousServers;
  private final PublishSession target;
  private final ArrayDeque<Run> waitingRuns = new ArrayDeque<>(1);
  private PreviousServerChecks.@Nullable Check check;
  private boolean checked;

  FailoverPublisher(Publishing publishing, PreviousServers previousServers, PublishSession target) {
    this.publishing = publishing;
    this.previousServers = previousServers;
    this.target = target;
  }

  @Override
  public void publish(long firstSequence, int count, Frontier token, SharedBuffer block) {
    if (checked) {
      target.publish(firstSequence, count, token, block);
      return;
    }
    block.retain();
    waitingRuns.add(new Run(firstSequence, count, token, block));
    if (waitingRuns.size() == 1) {
      advanceCheck();
    }
  }

  @Override
  public void close() {
    endCheck();
    waitingRuns.forEach(run -> run.block().release());
    waitingRuns.clear();
    target.close();
  }

  /** Passes the runs on if the check has ended. */
  void advanceCheck() {
    if (checked) {
      return;
    }
    RefusalReason refusal = publishing.findCheckRefusal(check);
    if (refusal != null) {
      target.refuse(waitingRuns.element().firstSequence(), refusal);
      passRuns(Frontier.EMPTY);
      return;
    }
    if (check == null) {
      check = publishing.startCheck(previousServers, () -> publishing.schedule(this));
    }
    Frontier checkToken = check.findToken();
    if (checkToken != null) {
      passRuns(checkToken);
    }
  }

  /** Only the first run gets {@code checkToken}, since the others follow that run. */
  private void passRuns(Frontier checkToken) {
    endCheck();
    for (Frontier added = checkToken; !waitingRuns.isEmpty(); added = Frontier.EMPTY) {
      Run run = waitingRuns.remove();
      target.publish(run.firstSequence(), run.count(), run.token().join(added), run.block());
      run.block().release();
    }
  }

  private void endCheck() {
    checked = true;
    if (check != null) {
      check.cancel();
    }
  }
}
