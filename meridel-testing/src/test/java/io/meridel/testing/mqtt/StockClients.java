package io.meridel.testing.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import com.hivemq.client.mqtt.MqttClient;
import com.hivemq.client.mqtt.MqttClientBuilder;
import io.meridel.devcluster.LocalCluster;
import io.meridel.server.config.Address;
import io.meridel.testing.process.Commands;
import io.meridel.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs Mosquitto's, Paho's and HiveMQ's clients against a local cluster. */
final class StockClients implements AutoCloseable {
  /** Debian installs Paho for its own interpreter. */
  private static final String PYTHON = "/usr/bin/python3";

  private final LocalCluster cluster;
  private final List<Process> processes = new ArrayList<>();

  /** A running program and the lines that it has printed, on either stream. */
  record Program(Process process, List<String> lines, Thread reader) {
    List<String> listLines(String prefix) {
      return lines.stream().filter(line -> line.startsWith(prefix)).toList();
    }

    void waitForLines(String prefix, int count) {
      ProcessCluster.waitUntil(
          count + " lines start with \"" + prefix + "\"", () -> listLines(prefix).size() >= count);
    }

    int waitForExit() {
      ProcessCluster.waitUntil("the program exits", () -> !process.isAlive() && !reader.isAlive());
      return process.exitValue();
    }

    List<String> waitForSuccess() {
      assertThat(waitForExit()).as("exit code after %s", lines).isZero();
      return lines;
    }
  }

  StockClients(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns once the subscription is acknowledged. Each message is a line "> qos payload". */
  Program startMosquittoSub(String server, String version, int qos, String filter)
      throws IOException {
    Program program =
        startMosquitto("mosquitto_sub", server, version, qos, filter, "-d", "-F", "> %q %p");
    program.waitForLines("Subscribed", 1);
    return program;
  }

  Program startMosquittoPub(String server, String version, int qos, String topic, String payload)
      throws IOException {
    return startMosquitto("mosquitto_pub", server, version, qos, topic, "-d", "-m", payload);
  }

  /** Returns the payloads that Paho reported as sent. */
  List<String> publishWithPaho(
      String server, String version, int qos, String topic, String first, String second)
      throws IOException {
    return start(
            PYTHON,
            "src/test/python/paho_publish.py",
            getAddress(server),
            version,
            qos,
            topic,
            first,
            second)
        .waitForSuccess();
  }

  /** See paho_session.py for the arguments. */
  Program startPahoSession(List<String> servers, Object... arguments) throws IOException {
    return start(
        Stream.concat(
                Stream.of(PYTHON, "src/test/python/paho_session.py", formatAddresses(servers)),
                Stream.of(arguments))
            .toArray());
  }

  Program startCrewApp(List<String> servers, Object... arguments) throws IOException {
    return start(
        Stream.concat(
                Stream.of(
                    PYTHON,
                    Commands.CHECKOUT.resolve("examples/crew.py"),
                    "--servers",
                    formatAddresses(servers)),
                Stream.of(arguments))
            .toArray());
  }

  MqttClientBuilder createHiveMqBuilder(String server) {
    Address address = getAddress(server);
    return MqttClient.builder().serverHost(address.host()).serverPort(address.port());
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }

  Address getAddress(String server) {
    return Address.parse(cluster.describeServer(server).mqtt());
  }

  Program startMosquitto(
      String executable, String server, String version, int qos, String topic, Object... options)
      throws IOException {
    return startMosquitto(executable, getAddress(server), version, qos, topic, options);
  }

  Program startMosquitto(
      String executable, Address address, String version, int qos, String topic, Object... options)
      throws IOException {
    return start(
        Stream.concat(
                Stream.of(
                    "stdbuf",
                    "-oL",
                    executable,
                    "-h",
                    address.host(),
                    "-p",
                    address.port(),
                    "-V",
                    version,
                    "-q",
                    qos,
                    "-t",
                    topic),
                Stream.of(options))
            .toArray());
  }

  private String formatAddresses(List<String> servers) {
    return servers.stream()
        .map(server -> getAddress(server).toString())
        .collect(Collectors.joining(","));
  }

  Program start(Object... command) throws IOException {
    Process process =
        new ProcessBuilder(Stream.of(command).map(Object::toString).toList())
            .redirectErrorStream(true)
            .start();
    processes.add(process);
    List<String> lines = new CopyOnWriteArrayList<>();
    Thread reader =
        Thread.ofPlatform()
            .daemon()
            .start(() -> process.inputReader(StandardCharsets.UTF_8).lines().forEach(lines::add));
    return new Program(process, lines, reader);
  }
}
