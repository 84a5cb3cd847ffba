package io.meridel.audit.recorder;

import com.fasterxml.jackson.databind.JsonNode;
import io.meridel.audit.record.Event.Closed;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;

/** Reads server-sent events, and resumes after the last id at a random server every few seconds. */
final class HttpSubscriber {
  private static final String ID_PREFIX = "id: ";
  private static final String DATA_PREFIX = "data: ";

  private final Recording recording;
  private final DeliveryLog log;
  private String lastEventId = "";

  HttpSubscriber(Recording recording, DeliveryLog log) {
    this.recording = recording;
    this.log = log;
  }

  void runReconnectLoop() throws InterruptedException {
    SplittableRandom random = recording.createRandom("HTTP subscriber");
    String path =
        "/v1/messages?subject="
            + URLEncoder.encode(recording.getFilters(log.kind).getFirst(), StandardCharsets.UTF_8);
    while (!recording.isStopped()) {
      int server = random.nextInt(recording.cluster.getServerCount());
      try (BufferedReader lines = recording.cluster.openEventStream(server, path, lastEventId)) {
        readEvents(lines, recording.drawReconnectTime(random));
      } catch (IOException error) {
        recording.delayRetry("HTTP subscriber", error);
      }
    }
  }

  /** An event counts only once its empty line has arrived. */
  private void readEvents(BufferedReader lines, int reconnectTime) throws IOException {
    String eventId = lastEventId;
    String data = "";
    while (!recording.isStopped() && recording.getTime() < reconnectTime) {
      String line = lines.readLine();
      if (line == null) {
        throw new IOException("the event stream has ended");
      } else if (line.startsWith(ID_PREFIX)) {
        eventId = line.substring(ID_PREFIX.length());
      } else if (line.startsWith(DATA_PREFIX)) {
        data = line.substring(DATA_PREFIX.length());
      } else if (line.isEmpty() && !data.isEmpty()) {
        lastEventId = eventId;
        handleEvent(Cluster.MAPPER.readTree(data));
        data = "";
      }
    }
  }

  private void handleEvent(JsonNode event) throws IOException {
    String type = event.path("type").asText();
    if (type.equals("message")) {
      byte[] payload =
          event.has("payload")
              ? event.path("payload").asText().getBytes(StandardCharsets.UTF_8)
              : event.path("payloadBase64").binaryValue();
      log.addMessage(event.path("subject").asText(), payload, "");
    } else if (type.equals("gap")) {
      log.addGap();
    } else if (type.equals("lost")) {
      log.addAnomaly(event.toString());
    } else if (event.path("reason").asText().equals(Closed.CURSOR_TRIMMED)) {
      lastEventId = "";
      log.restartSubscription(Closed.CURSOR_TRIMMED);
    }
  }
}
