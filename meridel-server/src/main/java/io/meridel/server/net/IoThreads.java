package io.meridel.server.net;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A group of epoll threads, which start on first use, and a buffer pool. */
public final class IoThreads implements AutoCloseable {
  private static final int PAGE_BYTES = 8192;
  private static final int ACCEPT_BACKLOG = 4096;

  private final EventLoopGroup group;
  private final PooledByteBufAllocator allocator;

  private final int cores;

  public IoThreads(int cores) {
    this("io", cores, createAllocator(cores), false);
  }

  /**
   * Creates threads that trade up to 5 ms of latency for fewer wake-ups once they have many
   * sockets.
   */
  public static IoThreads createForClients(int cores) {
    return new IoThreads("io", cores, createAllocator(cores), true);
  }

  private IoThreads(String name, int cores, PooledByteBufAllocator allocator, boolean moderated) {
    this.cores = cores;
    this.allocator = allocator;
    int threadCount = cores <= 2 ? 1 : io.meridel.wire.Experiment.FEW_THREADS ? (moderated ? 4 : 3) : cores;
    ThreadFactory threads = new DefaultThreadFactory(name);
    group =
        moderated
            ? new ModeratedEventLoopGroup(threadCount, threads, EpollIoHandler.newFactory())
            : new MultiThreadIoEventLoopGroup(threadCount, threads, EpollIoHandler.newFactory());
  }

  /** Creates another group of as many threads, with the same buffer pool. */
  public IoThreads createSibling(String name) {
    return new IoThreads(name, cores, allocator, false);
  }

  public EventLoopGroup getGroup() {
    return group;
  }

  public PooledByteBufAllocator getAllocator() {
    return allocator;
  }

  /** Binds a listener. {@code initializer} builds the pipeline of each accepted connection. */
  public Channel listen(InetSocketAddress address, Consumer<Channel> initializer)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(EpollServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.ALLOCATOR, allocator)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(createInitializer(initializer))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on "
              + address.getHostString()
              + ":"
              + address.getPort()
              + ": "
              + bound.cause(),
          bound.cause());
    }
    return bound.channel();
  }

  /** Returns a bootstrap for one outbound connection on {@code eventLoop}. */
  public Bootstrap createBootstrap(EventLoop eventLoop, Consumer<Channel> initializer) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(EpollSocketChannel.class)
        .option(ChannelOption.ALLOCATOR, allocator)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.SO_KEEPALIVE, true)
        .handler(createInitializer(initializer));
  }

  /** Closes all listeners and connections and ends the threads. */
  @Override
  public void close() {
    group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static PooledByteBufAllocator createAllocator(int cores) {
    // Chunks are 4 MiB on a small server, for its idle footprint, and otherwise 16 MiB.
    int maxOrder = cores <= 2 ? 9 : 11;
    int arenaCount = Math.max(1, cores * 3 / 4);
    return new PooledByteBufAllocator(true, 0, arenaCount, PAGE_BYTES, maxOrder, 256, 64, false);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        initializer.accept(channel);
      }
    };
  }
}
