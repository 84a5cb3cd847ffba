package io.meridel.services.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.meridel.protocol.NodeConfig;
import io.meridel.protocol.NodeListener;
import io.meridel.protocol.runtime.Context;
import io.meridel.storage.LogFixture;
import io.meridel.wire.ControlRecord;
import io.meridel.wire.Frontier;
import io.meridel.wire.ServerInfo;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CursorReporterTest {
  private static final int REPORT_COUNT = 20;

  private final List<Integer> publishedSeconds = new ArrayList<>();

  /** The server has a new report early in each of 20 seconds, and then none. */
  @ParameterizedTest
  @CsvSource({"0, 20", "100, 20", "101, 11", "320, 6"})
  void serversShareOneRateAndPublishTheirLastReport(int reporterCount, int expectedCount) {
    LogFixture fixture = new LogFixture(1);
    fixture.start();
    ServerInfo server = new ServerInfo("site1-1", "site1", "site1-1:7400");
    NodeConfig config = NodeConfig.createDefault(server.name(), List.of(server));
    Context context =
        new Context(config, fixture.log, new SplittableRandom(1), new NodeListener() {}, 0);
    SessionWriter writer = new SessionWriter(context, createEnvironment());
    CursorReporter reporter = new CursorReporter(context, writer);

    for (int millis = 0; millis < 2 * REPORT_COUNT * 1000; millis += 100) {
      context.setTime(millis * Context.MILLISECOND, millis);
      if (millis % 1000 == 100 && millis / 1000 < REPORT_COUNT) {
        reporter.setReport(new byte[] {(byte) (millis / 1000)});
      }
      reporter.tick(reporterCount);
      writer.flush();
    }

    assertThat(publishedSeconds).hasSize(expectedCount).isSorted().endsWith(REPORT_COUNT - 1);
  }

  @SuppressWarnings("unchecked")
  private SessionEnvironment createEnvironment() {
    return (SessionEnvironment)
        Proxy.newProxyInstance(
            SessionEnvironment.class.getClassLoader(),
            new Class<?>[] {SessionEnvironment.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getBudgetBytes" -> Long.MAX_VALUE / 2;
                  case "publish" -> {
                    byte[] update =
                        ((ControlRecord.SessionUpdates) arguments[0]).updates().getFirst();
                    var cursors = (SessionUpdate.Cursors) SessionUpdate.CODEC.decode(update);
                    publishedSeconds.add((int) cursors.report()[0]);
                    ((Consumer<Frontier>) arguments[1]).accept(Frontier.EMPTY);
                    yield null;
                  }
                  default -> true;
                });
  }
}
