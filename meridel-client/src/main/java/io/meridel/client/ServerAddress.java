package io.meridel.client;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * The addresses of one listed server. It keeps the last answer of the name service and renews it in
 * the background, so a failover neither needs that service nor waits for it.
 */
final class ServerAddress {
  private static final System.Logger LOGGER = System.getLogger(ServerAddress.class.getName());
  private static final Pattern IP_LITERAL = Pattern.compile("[0-9.]+|.*:.*");

  /** See {@link InetAddress#getAllByName}. */
  interface NameService {
    InetAddress[] lookUp(String host) throws UnknownHostException;
  }

  private final InetSocketAddress listed;
  private final NameService nameService;
  private final Executor threads;
  private final AtomicBoolean renewing = new AtomicBoolean();
  private final AtomicInteger failureCount = new AtomicInteger();
  private volatile List<InetAddress> answers = List.of();

  ServerAddress(InetSocketAddress listed, NameService nameService, Executor threads) {
    this.listed = listed;
    this.nameService = nameService;
    this.threads = threads;
  }

  /** Returns the address to try. It blocks only until the name has had its first answer. */
  InetSocketAddress resolve() throws UnknownHostException {
    if (answers.isEmpty()) {
      lookUpHost();
    } else {
      startRenewal();
    }
    List<InetAddress> known = answers;
    return new InetSocketAddress(
        known.get(Math.floorMod(failureCount.get(), known.size())), listed.getPort());
  }

  /** Makes {@link #resolve} return the name's next address. */
  void recordFailure() {
    failureCount.incrementAndGet();
  }

  void startRenewal() {
    if (IP_LITERAL.matcher(listed.getHostString()).matches() || renewing.getAndSet(true)) {
      return;
    }
    threads.execute(
        () -> {
          try {
            lookUpHost();
          } catch (UnknownHostException e) {
            LOGGER.log(System.Logger.Level.DEBUG, "the last answer stays in use", e);
          } finally {
            renewing.set(false);
          }
        });
  }

  @Override
  public String toString() {
    return listed.getHostString() + ":" + listed.getPort();
  }

  private void lookUpHost() throws UnknownHostException {
    try {
      answers = List.of(nameService.lookUp(listed.getHostString()));
    } catch (UnknownHostException e) {
      throw (UnknownHostException)
          new UnknownHostException("cannot resolve host " + listed.getHostString()).initCause(e);
    }
  }
}
