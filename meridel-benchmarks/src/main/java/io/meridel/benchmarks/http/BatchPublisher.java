package io.meridel.benchmarks.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.meridel.client.MeridelClient;
import io.meridel.client.OutgoingMessage;
import io.meridel.client.PublishOutcome;
import io.meridel.devcluster.ServerListing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** One app that publishes batches, and counts its stored messages. */
interface BatchPublisher extends AutoCloseable {
  /** The payloads need no JSON escapes. */
  void publishBatch(String subject, List<String> payloads) throws IOException, InterruptedException;

  @Override
  void close() throws IOException;

  /** The interface that an app uses. */
  enum Kind {
    /** The Java client, which waits for the outcomes of each batch. */
    NATIVE,
    /** The Java client with as many messages in flight as its buffer takes. */
    NATIVE_PIPELINED,
    HTTP,
    HTTP_NUMBERED;

    BatchPublisher connect(ServerListing server, LongAdder storedCount) throws IOException {
      return this == HTTP || this == HTTP_NUMBERED
          ? new Http(server, this == HTTP_NUMBERED, storedCount)
          : new Native(server, this == NATIVE, storedCount);
    }
  }

  /** Publishes with the Java client. */
  final class Native implements BatchPublisher {
    private final MeridelClient client;
    private final boolean waits;
    private final LongAdder storedCount;

    Native(ServerListing server, boolean waits, LongAdder storedCount) {
      this.client = MeridelClient.connect(server.client());
      this.waits = waits;
      this.storedCount = storedCount;
    }

    @Override
    public void publishBatch(String subject, List<String> payloads) throws InterruptedException {
      Semaphore finished = new Semaphore(0);
      for (int index = 0; index < payloads.size(); index++) {
        boolean last = index == payloads.size() - 1;
        client.publish(
            OutgoingMessage.of(subject, payloads.get(index).getBytes(StandardCharsets.ISO_8859_1)),
            outcome -> {
              storedCount.add(outcome instanceof PublishOutcome.Stored ? 1 : 0);
              if (last) {
                finished.release();
              }
            });
      }
      finished.acquire(waits ? 1 : 0);
    }

    @Override
    public void close() {
      client.close();
    }
  }

  /** Publishes each batch in one request. */
  final class Http implements BatchPublisher {
    private static final String STORED = "\"status\":\"stored\"";

    private final HttpSocket socket;
    private final LongAdder storedCount;
    private final String numbering;
    private final StringBuilder body = new StringBuilder();
    private long sequence;

    Http(ServerListing server, boolean numbered, LongAdder storedCount) throws IOException {
      this.socket = new HttpSocket(server.http());
      this.storedCount = storedCount;
      JsonNode issued = new ObjectMapper().readTree(socket.post("/v1/producers", ""));
      numbering =
          numbered
              ? ",\"producer\":%s,\"firstToken\":%s,\"sequence\":"
                  .formatted(issued.get("producer"), issued.get("token"))
              : "";
    }

    @Override
    public void publishBatch(String subject, List<String> payloads) throws IOException {
      body.setLength(0);
      for (String payload : payloads) {
        body.append(body.isEmpty() ? '[' : ',').append("{\"subject\":\"").append(subject);
        body.append("\",\"payload\":\"").append(payload).append('"');
        if (!numbering.isEmpty()) {
          body.append(numbering).append(++sequence);
        }
        body.append('}');
      }
      String outcomes = socket.post("/v1/messages", body.append(']'));
      for (int at = outcomes.indexOf(STORED); at >= 0; at = outcomes.indexOf(STORED, at + 1)) {
        storedCount.increment();
      }
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
