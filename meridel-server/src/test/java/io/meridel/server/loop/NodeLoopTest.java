package io.meridel.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.core.node.Node;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NodeLoopTest {
  private final AtomicLong clockUpdateCount = new AtomicLong();

  @Test
  void taskThatArrivesDuringACycleRunsAfterTheNextClockUpdate() throws Exception {
    CompletableFuture<Long> updatesSinceArrival = new CompletableFuture<>();
    try (NodeLoop loop = new NodeLoop("node", updatesSinceArrival::completeExceptionally)) {
      loop.start((_, _) -> createNode());
      loop.execute(
          () -> {
            long countAtArrival = clockUpdateCount.get();
            loop.execute(
                () -> updatesSinceArrival.complete(clockUpdateCount.get() - countAtArrival));
          });
      assertThat(updatesSinceArrival.get(1, TimeUnit.MINUTES)).isPositive();
    }
  }

  private Node createNode() {
    return (Node)
        Proxy.newProxyInstance(
            Node.class.getClassLoader(),
            new Class<?>[] {Node.class},
            (_, method, _) -> {
              if (method.getName().equals("setTime")) {
                clockUpdateCount.incrementAndGet();
              }
              if (method.getReturnType() == double.class) {
                return 1.0;
              }
              return method.getReturnType() == boolean.class ? (Object) false : Long.MAX_VALUE;
            });
  }
}
