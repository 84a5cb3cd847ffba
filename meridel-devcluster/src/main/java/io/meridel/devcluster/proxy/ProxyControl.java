package io.meridel.devcluster.proxy;

import com.fasterxml.jackson.core.type.TypeReference;
import io.meridel.command.StateFiles;
import io.meridel.server.config.Address;
import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Sends control requests to a {@link FaultProxy}. */
public record ProxyControl(Address address) {
  private static final int TIMEOUT_MILLIS = 30_000;

  /** Returns when every connection follows the current content of the faults file. */
  public void reloadFaults() throws IOException {
    sendRequest(FaultProxy.RELOAD_REQUEST);
  }

  /** Returns the delivered bytes by {@link NetworkFaults#formatSitePair directed site pair}. */
  public Map<String, Long> fetchByteCounts() throws IOException {
    return sendRequest(FaultProxy.COUNTERS_REQUEST);
  }

  private Map<String, Long> sendRequest(String request) throws IOException {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(address.resolve(), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write((request + "\n").getBytes(StandardCharsets.US_ASCII));
      return StateFiles.MAPPER.readValue(socket.getInputStream(), new TypeReference<>() {});
    }
  }
}
