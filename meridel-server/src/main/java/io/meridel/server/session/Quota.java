package io.meridel.server.session;

import java.util.concurrent.atomic.AtomicLong;

/** A thread-safe count of a resource that all clients share, and its limit. */
public final class Quota {
  private final String resource;
  private final long limit;
  private final AtomicLong used = new AtomicLong();

  public Quota(String resource, long limit) {
    this.resource = resource;
    this.limit = limit;
  }

  /** Adds {@code amount}, or throws a {@link SessionException} if that would exceed the limit. */
  public void acquire(long amount) {
    long previous = used.getAndUpdate(value -> value + amount > limit ? value : value + amount);
    SessionException.checkLimit(resource, previous + amount, limit);
  }

  /** Adds {@code amount} even above the limit, for callers that apply backpressure instead. */
  public void charge(long amount) {
    used.addAndGet(amount);
  }

  public void release(long amount) {
    used.addAndGet(-amount);
  }

  public boolean isExhausted() {
    return used.get() >= limit;
  }

  public boolean isHalfUsed() {
    return used.get() >= limit / 2;
  }

  long getLimit() {
    return limit;
  }

  public long getUsed() {
    return used.get();
  }
}
