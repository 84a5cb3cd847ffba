package io.meridel.benchmarks;

import io.meridel.devcluster.ClusterSpec;
import io.meridel.devcluster.proxy.LinkSettings;
import io.meridel.loadgen.MeridelDriver;
import io.meridel.loadgen.load.AgentRecord;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.LoadRun;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One site of Meridel servers, connected directly. */
final class MeridelTestbed implements Testbed {
  private final TestbedSpec spec;
  private final ClientMode clientMode;
  private @Nullable RunningCluster cluster;

  MeridelTestbed(TestbedSpec spec, ClientMode clientMode) {
    this.clientMode = clientMode;
    this.spec = spec;
  }

  @Override
  public List<AgentRecord> runPlan(LoadPlan plan) throws Exception {
    if (cluster == null) {
      Map<String, Object> settings = new HashMap<>(spec.settings());
      if (spec.logBudget() != null) {
        settings.put("logBudget", spec.logBudget().toString());
      }
      cluster =
          new RunningCluster(
              spec.directory().resolve("cluster"),
              new ClusterSpec(
                  1,
                  spec.serverCount(),
                  LinkSettings.UNIMPAIRED,
                  false,
                  settings,
                  spec.jvmOptions(),
                  Map.of(),
                  clientMode.usesTls()));
    }
    try (MeridelDriver driver = cluster.createDriver(plan, clientMode)) {
      return LoadRun.runPlan(plan, driver);
    } finally {
      if (spec.logBudget() == null) {
        close();
      }
    }
  }

  @Override
  public void close() {
    if (cluster != null) {
      cluster.close();
      cluster = null;
    }
  }
}
