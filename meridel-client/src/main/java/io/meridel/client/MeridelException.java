package io.meridel.client;

import io.meridel.wire.client.ErrorCode;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection, request or subscription failed. Publishing reports outcomes instead. */
public final class MeridelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public MeridelException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public MeridelException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  static MeridelException createClosed() {
    return new MeridelException(ErrorCode.UNAVAILABLE, "the client is closed");
  }

  /** Waits for a future that fails only with this exception, and rethrows it in the caller. */
  static <T> T awaitResult(
      CompletableFuture<T> future, Duration timeout, Supplier<String> timeoutMessage) {
    try {
      return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      MeridelException cause = (MeridelException) Objects.requireNonNull(e.getCause());
      throw new MeridelException(cause.code, String.valueOf(cause.getMessage()), e);
    } catch (TimeoutException e) {
      throw new MeridelException(ErrorCode.UNAVAILABLE, timeoutMessage.get(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new MeridelException(
          ErrorCode.UNAVAILABLE, "interrupted while waiting for the server", e);
    }
  }
}
