package io.meridel.core.replication;

import static io.meridel.core.runtime.Context.SECOND;

import io.meridel.core.link.Peer;
import io.meridel.core.runtime.Context;
import io.meridel.core.stream.StreamState;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves a gateway's backlog off a narrow link. Nobody knows the capacity of an unused link, so the
 * gateway tries another site that is far ahead, and goes back if the rate falls.
 */
final class Detour {
  private static final long SAMPLE_INTERVAL = SECOND;

  private static final int TRIAL_SAMPLES = 3;
  private static final int BACKOFF_FACTOR = 4;

  private final Context context;
  private final StreamState stream;
  private final Set<String> triedSites = new HashSet<>();
  private @Nullable Peer parent;
  private @Nullable Peer fallback;
  private long sampledAt;
  private long sampledSequence;
  private int sampleCount;
  private int requiredSampleCount = 1;

  /** The messages that the last sample gained, and that the last one from the fallback did. */
  private long gain;

  private long fallbackGain;
  private long trialStartSequence;
  private long trialStartedAt;

  Detour(Context context, StreamState stream) {
    this.context = context;
    this.stream = stream;
  }

  /**
   * Returns whether {@code peer} was chosen here, and so must not give way to the stream's site.
   */
  boolean isThrough(@Nullable Peer peer) {
    return parent != null && parent.equals(peer);
  }

  /** Measures the transfer's rate. Returns whether a sample has just ended. */
  boolean sample() {
    long elapsed = context.getAge(sampledAt);
    if (elapsed < SAMPLE_INTERVAL) {
      return false;
    }
    sampleCount = sampledAt == 0 ? 0 : sampleCount + 1;
    if (sampleCount > requiredSampleCount) {
      // No untried site has answered, and a link that failed its trial may only have been busy.
      triedSites.clear();
    }
    gain = (stream.getReceived() - sampledSequence) * SAMPLE_INTERVAL / elapsed;
    sampledSequence = stream.getReceived();
    sampledAt = context.getNow();
    return true;
  }

  /**
   * Ends a trial that is due. Returns the previous parent if that was faster, and else null. A
   * stream that is not {@code limitingDelivery} has yielded the link, so its rate proves nothing.
   */
  @Nullable Peer finishTrial(Peer current, boolean limitingDelivery) {
    Peer previous = fallback;
    if (previous == null || sampleCount < TRIAL_SAMPLES) {
      return null;
    }
    fallback = null;

    long trialGain =
        (stream.getReceived() - trialStartSequence)
            * SAMPLE_INTERVAL
            / context.getAge(trialStartedAt);
    if (!limitingDelivery
        || !isThrough(current)
        || trialGain >= fallbackGain
        || !previous.isLive()) {
      return null;
    }
    requiredSampleCount *= BACKOFF_FACTOR;
    parent = previous;

    return previous;
  }

  /** Returns whether the rest of the backlog is worth a trial. */
  boolean isTrialDue() {
    return fallback == null
        && sampleCount >= requiredSampleCount
        && stream.getKnown() - stream.getReceived() > gain;
  }

  /** Returns whether to try {@code holder}, which has the prefix {@code received}. */
  boolean startTrial(Peer current, Peer holder, long received) {
    if (!isTrialDue()
        || received <= stream.getReceived() + gain
        || !triedSites.add(holder.getInfo().site())) {
      return false;
    }
    triedSites.add(current.getInfo().site());
    parent = holder;
    fallback = current;
    fallbackGain = gain;
    trialStartSequence = stream.getReceived();
    trialStartedAt = context.getNow();
    sampleCount = 0;
    return true;
  }
}
