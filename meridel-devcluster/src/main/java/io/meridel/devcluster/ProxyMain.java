package io.meridel.devcluster;

import io.meridel.devcluster.proxy.FaultProxy;
import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.server.config.ServerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** One proxy process of a local cluster. Arguments: the cluster's directory, the proxy's index. */
public final class ProxyMain {
  private ProxyMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
    int index = Integer.parseInt(arguments[1]);
    ClusterConfig config = ClusterConfig.read(directory.getConfigFile());
    List<Address> proxies = ClusterLayout.getProxyAddresses(config);
    List<ServerConfig> servers = config.getServers();
    try (PortReservations reservations = new PortReservations();
        FaultProxy proxy =
            new FaultProxy(
                () -> ClusterConfig.read(directory.getConfigFile()),
                directory.getFaultsFile(),
                Runtime.getRuntime().availableProcessors())) {
      // The proxies outlive every server, so they keep the ports of a killed server for its
      // restart.
      for (int server = index; server < servers.size(); server += proxies.size()) {
        servers.get(server).getListeners().forEach(reservations::tryReserve);
      }
      proxy.listen(proxies.get(index));
      new CountDownLatch(1).await();
    }
  }
}
