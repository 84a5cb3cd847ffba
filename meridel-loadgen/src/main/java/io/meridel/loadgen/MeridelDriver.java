package io.meridel.loadgen;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.client.ClientOptions;
import io.meridel.client.MeridelClient;
import io.meridel.client.MeridelException;
import io.meridel.client.Message;
import io.meridel.client.SubscriptionOptions;
import io.meridel.devcluster.LocalCluster;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.LoadPlan;
import io.meridel.loadgen.load.ServerCounters;
import io.meridel.protocol.Publisher;
import io.meridel.server.session.Delivery;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.MessageId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Drives a Meridel cluster through the Java client. */
public final class MeridelDriver implements Driver, AutoCloseable {
  /** The overload timeout for a plan with rate steps, whose excess must not outlast its step. */
  public static final Duration RATE_STEP_OVERLOAD_TIMEOUT = Duration.ofSeconds(2);

  private static final ThreadFactory VIRTUAL_THREADS = Thread.ofVirtual().factory();
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final List<LoadPlan.Server> servers;
  private final Function<List<String>, ClientOptions> optionsFactory;
  private final Mode mode;
  private final List<LongAdder> storedCounts;
  private final Supplier<SubscriptionOptions> subscriptionFactory;
  private final Map<Integer, MeridelClient> statusClients = new ConcurrentHashMap<>();

  /** {@code optionsFactory} creates the options for a list of addresses. */
  public MeridelDriver(
      List<LoadPlan.Server> servers,
      Function<List<String>, ClientOptions> optionsFactory,
      Mode mode) {
    this(servers, optionsFactory, mode, () -> new SubscriptionOptions().startAtLatest());
  }

  /**
   * {@code subscriptionFactory} creates the options of a server's subscriber, once that is
   * connected. A checkpoint's cursor overrides their start.
   */
  public MeridelDriver(
      List<LoadPlan.Server> servers,
      Function<List<String>, ClientOptions> optionsFactory,
      Mode mode,
      Supplier<SubscriptionOptions> subscriptionFactory) {
    this.subscriptionFactory = subscriptionFactory;
    this.servers = servers;
    this.optionsFactory = optionsFactory;
    this.mode = mode;
    storedCounts = Stream.generate(LongAdder::new).limit(servers.size()).toList();
  }

  public static List<LoadPlan.Server> describeServers(LocalCluster cluster) {
    return cluster.listServers().stream()
        .map(server -> new LoadPlan.Server(server.id(), server.site(), server.client()))
        .toList();
  }

  /** Asks each of {@code addresses} for its name and site. */
  public static List<LoadPlan.Server> describeServers(
      List<String> addresses, Function<List<String>, ClientOptions> optionsFactory)
      throws InterruptedException, ExecutionException, IOException {
    List<LoadPlan.Server> servers = new ArrayList<>();
    for (String address : addresses) {
      try (MeridelClient client = MeridelClient.connect(optionsFactory.apply(List.of(address)))) {
        JsonNode status = JSON.readTree(client.getStatus().get());
        servers.add(
            new LoadPlan.Server(status.path("id").asText(), status.path("site").asText(), address));
      }
    }
    return servers;
  }

  @Override
  public Publisher openPublisher(int serverIndex, int clientIndex, OutcomeListener listener) {
    LoadPlan.Server local = servers.get(serverIndex);
    // Rotating the list spreads the clients of a failed server's site over its other servers.
    List<String> addresses =
        IntStream.range(
                0,
                mode == Mode.FAULT_TOLERANT || mode == Mode.MANY_FAULT_TOLERANT
                    ? servers.size()
                    : 1)
            .mapToObj(offset -> servers.get((serverIndex + offset) % servers.size()))
            .filter(server -> server.site().equals(local.site()))
            .map(LoadPlan.Server::address)
            .toList();
    // The run's own drain timeout ends the wait for buffer space and outcomes.
    ClientOptions options = optionsFactory.apply(addresses).setPublishTimeout(Duration.ofDays(7));
    if (mode == Mode.MANY_CONNECTIONS) {
      // At the default failover timeout, the pings of 10,000 idle clients take several cores.
      options.setThreadFactory(VIRTUAL_THREADS).setFailoverTimeout(Duration.ofSeconds(4));
    }
    if (mode == Mode.MANY_FAULT_TOLERANT) {
      options.setThreadFactory(VIRTUAL_THREADS);
    }
    LongAdder storedCount = storedCounts.get(serverIndex);
    return new ClientPublisher(
        MeridelClient.connect(options),
        (counter, storedOn, isHeld) -> {
          storedCount.increment();
          listener.onStored(counter, storedOn, isHeld);
        });
  }

  @Override
  public Resource subscribe(
      int serverIndex, @Nullable String cursor, Supplier<Receiver> receivers) {
    Supplier<SubscriptionOptions> options =
        cursor == null
            ? subscriptionFactory
            : () -> subscriptionFactory.get().startAfter(Token.parse(cursor));
    return connectSubscriber(serverIndex, options, receivers.get());
  }

  /** Subscribes with {@code options} on a new connection. */
  public Resource subscribeWith(int serverIndex, SubscriptionOptions options, Receiver receiver) {
    return connectSubscriber(serverIndex, () -> options, receiver);
  }

  private Resource connectSubscriber(
      int serverIndex, Supplier<SubscriptionOptions> options, Receiver receiver) {
    MeridelClient client = MeridelClient.connect(createOptions(serverIndex));
    try {
      openSubscription(client, options.get(), receiver);
    } catch (MeridelException e) {
      client.close();
      throw e;
    }
    return client::close;
  }

  @Override
  public @Nullable ServerCounters readCounters(int serverIndex) {
    JsonNode status = fetchStatus(serverIndex);
    return status == null
        ? null
        : new ServerCounters(
            status.at("/process/cpuMicros").asLong(),
            status.at("/traffic/sentBytes").asLong(),
            status.at("/traffic/receivedBytes").asLong(),
            status.at("/traffic/wideAreaReceivedBytes").asLong(),
            status.at("/process/heapUsedBytes").asLong());
  }

  /** Counts the acknowledged messages of the publishers that were opened for a server. */
  public long countStored(int serverIndex) {
    return storedCounts.get(serverIndex).sum();
  }

  /** Returns the server's JSON status, or null if it does not answer. */
  public @Nullable JsonNode fetchStatus(int serverIndex) {
    try {
      MeridelClient client =
          statusClients.computeIfAbsent(
              serverIndex,
              index ->
                  MeridelClient.connect(createOptions(index).setConnectTimeout(STATUS_TIMEOUT)));
      return JSON.readTree(
          client.getStatus().get(STATUS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    } catch (MeridelException | ExecutionException | TimeoutException serverIsDown) {
      return null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    statusClients.values().forEach(MeridelClient::close);
  }

  private ClientOptions createOptions(int serverIndex) {
    return optionsFactory.apply(List.of(servers.get(serverIndex).address()));
  }

  static void openSubscription(
      MeridelClient client, SubscriptionOptions options, Receiver receiver) {
    client.subscribe(
        options.setBorrowMessages(true),
        message -> receiver.onMessage(message.getPayloadView(), new MessageDelivery(message)));
  }

  /** How clients are connected. */
  public enum Mode {
    /** Each client stays with one server. */
    THROUGHPUT,
    /** As {@link #THROUGHPUT}, on virtual threads. */
    MANY_CONNECTIONS,
    /** Publishers fail over inside their site. */
    FAULT_TOLERANT,

    /** As {@link #FAULT_TOLERANT}, on virtual threads. */
    MANY_FAULT_TOLERANT;

    public static Mode selectFor(LoadPlan plan) {
      return plan.isFiltered() ? MANY_CONNECTIONS : THROUGHPUT;
    }
  }

  private record MessageDelivery(Message message) implements Delivery {
    @Override
    public String getSubject() {
      return message.getSubject();
    }

    @Override
    public long getAcceptedAtMillis() {
      return message.getAcceptedAtMillis();
    }

    @Override
    public MessageId getMessageId() {
      return message.getId();
    }

    @Override
    public Object getToken() {
      return message.getToken();
    }

    @Override
    public String getCursor() {
      return message.getCursor().toString();
    }
  }
}
