package io.meridel.devcluster;

import io.meridel.command.CommandException;
import io.meridel.server.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps loopback ports free for the processes of one cluster.
 *
 * <p>A reservation is a socket that is bound with {@code SO_REUSEADDR} and does not listen. Linux
 * lets a server with the same option listen on that port, but refuses a bind without the option.
 * {@link #reserveFreePort} binds without it, so two running clusters never get the same port.
 *
 * <p>Nothing reserves the ports of a stopped cluster, so its restart can take a port that another
 * cluster has reserved meanwhile. Processes that restart clusters concurrently therefore set the
 * environment variable {@code MERIDEL_PORT_BLOCK} to different numbers, and draw from disjoint
 * blocks.
 */
public final class PortReservations implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  /** The range ends where Linux's default range of ephemeral ports starts. */
  private static final int FIRST_PORT = 10_000;

  private static final int PORT_LIMIT = 32_768;
  private static final int BLOCK_COUNT = 8;
  private static final int MAX_ATTEMPTS = 1_000;

  private final int firstPort;
  private final int portLimit;
  private final List<SocketChannel> sockets = new ArrayList<>();

  public PortReservations() {
    this(System.getenv("MERIDEL_PORT_BLOCK"));
  }

  PortReservations(@Nullable String block) {
    int portCount = (PORT_LIMIT - FIRST_PORT) / (block == null ? 1 : BLOCK_COUNT);
    int blockIndex = block == null ? 0 : Math.floorMod(Integer.parseInt(block), BLOCK_COUNT);
    firstPort = FIRST_PORT + blockIndex * portCount;
    portLimit = firstPort + portCount;
  }

  public Address reserveFreePort() {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      Address address =
          new Address(HOST, ThreadLocalRandom.current().nextInt(firstPort, portLimit));
      if (tryBind(address, false)) {
        return address;
      }
    }
    throw new CommandException(
        "found no free loopback port in " + firstPort + ".." + (portLimit - 1));
  }

  /**
   * Reserves a port that this cluster already uses, which may have connections in TIME_WAIT or
   * another reservation. Returns false if a process listens on it.
   */
  public boolean tryReserve(Address address) {
    return tryBind(address, true);
  }

  private boolean tryBind(Address address, boolean isShared) {
    try {
      SocketChannel socket = SocketChannel.open(StandardProtocolFamily.INET);
      try {
        socket.setOption(StandardSocketOptions.SO_REUSEADDR, isShared).bind(address.resolve());
      } catch (BindException e) {
        socket.close();
        return false;
      }
      sockets.add(socket.setOption(StandardSocketOptions.SO_REUSEADDR, true));
      return true;
    } catch (IOException e) {
      throw new CommandException("cannot reserve " + address + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
  }
}
