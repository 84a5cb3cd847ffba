package io.meridel.server.net;

import io.meridel.wire.client.PollModerator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** Event loops that each follow a {@link PollModerator}. */
final class ModeratedEventLoopGroup extends MultiThreadIoEventLoopGroup {
  ModeratedEventLoopGroup(int threadCount, ThreadFactory threads, IoHandlerFactory handlers) {
    super(threadCount, threads, handlers);
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory handlers, Object... arguments) {
    PollModerator moderator = new PollModerator();
    return new SingleThreadIoEventLoop(this, executor, handlers) {
      @Override
      protected int runIo() {
        if (!hasTasks()) {
          moderator.awaitPoll(getNumOfRegisteredChannels());
        }
        return super.runIo();
      }
    };
  }
}
