package io.meridel.benchmarks.consumers;

import io.meridel.client.MeridelClient;
import java.io.IOException;

/** A member in a process of its own, which can be killed or stopped. It ends with its input. */
public final class MemberProcess {
  private MemberProcess() {}

  /** Takes the address of a server and the name of the group. */
  public static void main(String[] arguments) throws IOException {
    try (MeridelClient client = MeridelClient.connect(arguments[0])) {
      client.joinConsumerGroup(
          ConsumersCommand.createOptions(ConsumersCommand.createSubscription(arguments[1])),
          (_, _) -> {});
      System.in.readAllBytes();
    }
  }
}
