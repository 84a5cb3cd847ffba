package io.meridel.client;

import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.GroupMember;
import io.meridel.wire.client.ServerFrame;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * An app's membership of a group. It follows the client from server to server until it is closed.
 */
public final class GroupMembership implements AutoCloseable {
  private final ExchangeTable table;
  private final CompletableFuture<List<GroupMember>> joined = new CompletableFuture<>();
  private final AtomicBoolean notificationQueued = new AtomicBoolean();
  private final long id;
  private volatile List<GroupMember> members = List.of();

  GroupMembership(
      ExchangeTable table,
      SerialExecutor executor,
      String group,
      String name,
      Consumer<List<GroupMember>> listener) {
    this.table = table;
    this.id =
        table.open(
            new Exchange() {
              @Override
              public ClientFrame createOpeningFrame(long exchangeId) {
                return new ClientFrame.JoinGroup(exchangeId, group, name);
              }

              @Override
              public boolean onReply(ServerFrame.Reply reply, ByteBuffer frameBuffer) {
                members = Exchange.requireType(reply, ServerFrame.Members.class).members();
                joined.complete(members);
                if (!notificationQueued.getAndSet(true)) {
                  executor.execute(
                      () -> {
                        notificationQueued.set(false);
                        listener.accept(members);
                      });
                }
                return false;
              }

              @Override
              public void onFailure(MeridelException error) {
                members = List.of();
                if (!joined.completeExceptionally(error)) {
                  executor.execute(() -> listener.accept(List.of()));
                }
              }
            });
  }

  /** Returns the sorted members that are in this client's component, as last reported. */
  public List<GroupMember> getMembers() {
    return members;
  }

  /** Leaves the group. */
  @Override
  public void close() {
    table.cancel(id);
  }

  void awaitJoined(Duration timeout) {
    try {
      MeridelException.awaitResult(
          joined,
          timeout,
          () -> "no server accepted the group membership within " + timeout.toMillis() + " ms");
    } catch (MeridelException e) {
      close();
      throw e;
    }
  }
}
