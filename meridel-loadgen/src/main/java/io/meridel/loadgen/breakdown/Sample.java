package io.meridel.loadgen.breakdown;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.meridel.command.StateFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One line of a host's samples: the state of one server, its host and its apps. A server that does
 * not answer has no counters of its own and no gauges.
 *
 * @param second the time from the start of the run
 * @param counters cumulative values, which begin again when their process restarts. Times are in
 *     milliseconds.
 */
public record Sample(
    String server, double second, Map<String, Long> counters, Map<String, Long> gauges) {
  public static final String FILE_SUFFIX = ".samples.jsonl";

  static final String HOST_PREFIX = "host.";
  static final String HOST_IDLE = HOST_PREFIX + "idle";
  static final String HOST_IOWAIT = HOST_PREFIX + "iowait";
  static final String HOST_STEAL = HOST_PREFIX + "steal";
  static final String HOST_BUSY = HOST_PREFIX + "busy";
  static final String APPS = "apps";
  static final String SERVER_USER = "server.user";
  static final String SERVER_KERNEL = "server.kernel";

  /** The name of a group of the server's threads follows. */
  static final String THREAD_PREFIX = "thread.";

  static final String PROTOCOL_THREAD = THREAD_PREFIX + "node";
  static final String PROTOCOL_THREAD_QUEUED = "queued.node";

  /** A reason of the status field {@code backlogWaitMillis} follows. */
  static final String WAIT_PREFIX = "wait.";

  /** A description of the traffic follows. */
  static final String BYTES_PREFIX = "bytes.";

  /** The messages of this server's publishers that were acknowledged. */
  static final String STORED_COUNT = "storedCount";

  static final String DELIVERED_COUNT = "deliveredCount";
  static final String HELD_COUNT = "heldCount";

  /** A reason of the status field {@code held} follows. */
  static final String HELD_PREFIX = "held.";

  /** A number of the status field {@code admission} follows. */
  static final String ADMISSION_PREFIX = "admission.";

  /** A number of the status field {@code merge} follows. */
  static final String MERGE_PREFIX = "merge.";

  static final String CYCLE_COUNT = "cycleCount";

  /** The samples whose view differed from the previous sample's. */
  static final String VIEW_CHANGE_COUNT = "viewChangeCount";

  static final String VIEW_SIZE = "viewSize";
  static final String EJECTED = "ejected";
  static final String SUBSCRIBER_LAG_MILLIS = "subscriberLagMillis";
  static final String PID = "pid";

  /** Skips a line that a power loss has cut off. */
  static List<Sample> readAll(Path file) throws IOException {
    List<Sample> samples = new ArrayList<>();
    for (String line :
        new String(Files.readAllBytes(file), StandardCharsets.UTF_8).lines().toList()) {
      try {
        samples.add(StateFiles.MAPPER.readValue(line, Sample.class));
      } catch (JsonProcessingException tornLine) {
        // The samples on both sides of it still give the counters' growth.
      }
    }
    return samples;
  }
}
