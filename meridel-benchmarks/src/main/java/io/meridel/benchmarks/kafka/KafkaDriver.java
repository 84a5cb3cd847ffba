package io.meridel.benchmarks.kafka;

import io.meridel.benchmarks.ChildProcesses;
import io.meridel.loadgen.load.Driver;
import io.meridel.loadgen.load.ServerCounters;
import io.meridel.server.config.Address;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** Drives one Kafka topic. The subject is the record's key, and the client index its partition. */
record KafkaDriver(
    List<ProcessHandle> brokers,
    List<Address> addresses,
    String topic,
    List<Long> startOffsets,
    String compression,
    int lingerMillis)
    implements Driver {
  /** One consumer thread would limit the rate, so each server's subscriber is this many. */
  private static final int CONSUMER_COUNT = 3;

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  static String formatRack(int serverIndex) {
    return "rack" + serverIndex;
  }

  @Override
  public Publisher openPublisher(int serverIndex, int clientIndex, OutcomeListener listener) {
    Map<String, Object> config = createClientConfig(serverIndex);
    config.put("acks", "all");
    config.put("batch.size", 1 << 20);
    config.put("linger.ms", lingerMillis);
    config.put("buffer.memory", 64L << 20);
    config.put("max.request.size", 4 << 20);
    config.put("compression.type", compression);
    config.put("compression.zstd.level", 1);
    KafkaProducer<String, byte[]> producer =
        new KafkaProducer<>(config, new StringSerializer(), new ByteArraySerializer());
    producer.partitionsFor(topic);
    return new Publisher() {
      @Override
      public void publish(
          String subject, byte[] payload, int length, long counter, @Nullable Object token) {
        // A failed send is never acknowledged, and the checker reports the gap that it leaves.
        var _ =
            producer.send(
                new ProducerRecord<>(topic, clientIndex, subject, Arrays.copyOf(payload, length)),
                (_, error) -> {
                  if (error == null) {
                    listener.onStored(counter, null, false);
                  }
                });
      }

      @Override
      public void close() {
        producer.close(Duration.ZERO);
      }
    };
  }

  @Override
  public Resource subscribe(
      int serverIndex, @Nullable String cursor, Supplier<Receiver> receivers) {
    Map<String, Object> config = createClientConfig(serverIndex);
    config.put("client.rack", formatRack(serverIndex));
    config.put("max.poll.records", 10_000);
    config.put("max.partition.fetch.bytes", 8 << 20);
    // A fetch from the leader is redirected to the local replica only when it completes.
    config.put("fetch.max.wait.ms", 100);
    int partitionCount = startOffsets.size();
    int threadCount = Math.min(CONSUMER_COUNT, partitionCount);
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    for (int index = 0; index < threadCount; index++) {
      List<TopicPartition> partitions =
          IntStream.iterate(
                  index,
                  partition -> partition < partitionCount,
                  partition -> partition + threadCount)
              .mapToObj(partition -> new TopicPartition(topic, partition))
              .toList();
      threads.execute(() -> consumePartitions(config, partitions, receivers.get()));
    }
    return () -> {
      threads.shutdownNow();
      threads.close();
    };
  }

  @Override
  public ServerCounters readCounters(int serverIndex) {
    return ChildProcesses.readCounters(brokers.get(serverIndex));
  }

  private void consumePartitions(
      Map<String, Object> config, List<TopicPartition> partitions, Receiver receiver) {
    try (KafkaConsumer<ByteBuffer, ByteBuffer> consumer =
        new KafkaConsumer<>(config, new ByteBufferDeserializer(), new ByteBufferDeserializer())) {
      consumer.assign(partitions);
      partitions.forEach(
          partition -> consumer.seek(partition, startOffsets.get(partition.partition())));
      try {
        while (true) {
          for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(POLL_TIMEOUT)) {
            receiver.onMessage(record.value(), Delivery.UNORDERED);
          }
        }
      } catch (InterruptException subscriptionClosed) {
        // The exception sets the interrupt flag again, with which close would fail.
        var _ = Thread.interrupted();
      }
    }
  }

  private Map<String, Object> createClientConfig(int serverIndex) {
    return new HashMap<>(
        Map.of(
            "bootstrap.servers",
            addresses.get(serverIndex).toString(),
            "send.buffer.bytes",
            -1,
            "receive.buffer.bytes",
            -1,
            "enable.metrics.push",
            false));
  }
}
