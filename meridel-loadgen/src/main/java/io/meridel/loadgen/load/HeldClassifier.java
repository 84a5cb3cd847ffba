package io.meridel.loadgen.load;

import java.util.Comparator;

/**
 * Decides which messages at one server are held, and so exempt from the live latency. Only the plan
 * grants the exemption: to messages from across a planned split, from 1 s before it starts until
 * their publisher's messages are timely again after it ends.
 */
final class HeldClassifier {
  private static final long IN_FLIGHT_MICROS = 1_000_000;
  static final long TIMELY_MICROS = 200_000;

  private final LoadPlan plan;
  private final LoadPlan.Split[][] splitsByServer;
  private final int[] nextSplitIndexByClient;

  HeldClassifier(LoadPlan plan, int serverIndex) {
    this.plan = plan;
    LoadPlan.Server local = plan.servers().get(serverIndex);
    splitsByServer =
        plan.servers().stream()
            .map(
                source ->
                    plan.splits().stream()
                        .filter(split -> split.separates(local, source))
                        .sorted(Comparator.comparingInt(LoadPlan.Split::startSecond))
                        .toArray(LoadPlan.Split[]::new))
            .toArray(LoadPlan.Split[][]::new);
    nextSplitIndexByClient = new int[plan.countClients()];
  }

  /** Must be called in each client's send order. */
  boolean isHeld(int clientIndex, long scheduledMicros, long latencyMicros) {
    if (plan.splits().isEmpty()) {
      return false;
    }
    LoadPlan.Split[] splits = splitsByServer[plan.computeServerIndex(clientIndex)];
    int index = nextSplitIndexByClient[clientIndex];
    while (index < splits.length
        && latencyMicros < TIMELY_MICROS
        && scheduledMicros >= splits[index].endSecond() * 1_000_000L) {
      nextSplitIndexByClient[clientIndex] = ++index;
    }
    return index < splits.length
        && scheduledMicros >= splits[index].startSecond() * 1_000_000L - IN_FLIGHT_MICROS;
  }
}
