package io.meridel.loadgen.workload;

import java.util.SplittableRandom;

/** Payloads of one size, for a load whose publishers and subscribers share a process. */
public final class PayloadFormat {
  private final long seed = new SplittableRandom().nextLong();
  private final Workload workload;
  private final PayloadBodies bodies;

  public PayloadFormat(int sizeBytes, PayloadBodies bodies) {
    workload = new Workload(Workload.PayloadKind.RANDOM, sizeBytes, 0, false, 1);
    this.bodies = bodies;
  }

  public static PayloadFormat createIncompressible(int sizeBytes) {
    return new PayloadFormat(sizeBytes, new RandomBodies(new SplittableRandom().nextLong()));
  }

  public PayloadWriter createWriter() {
    return new PayloadWriter(workload, seed, bodies, new SplittableRandom());
  }

  public PayloadReader createReader() {
    return new PayloadReader(workload, seed);
  }
}
