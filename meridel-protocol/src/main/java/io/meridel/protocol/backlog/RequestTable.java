package io.meridel.protocol.backlog;

import io.meridel.protocol.link.Peer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open requests of all streams, and the memory that they and the buffered batches take. */
final class RequestTable {
  private final Map<Long, OpenRequest> requests = new LinkedHashMap<>();
  private long usedBytes;

  long getUsedBytes() {
    return usedBytes;
  }

  void addBufferedBytes(long changeBytes) {
    usedBytes += changeBytes;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Returns the open request {@code id} if it was sent to {@code peer}. */
  @Nullable OpenRequest find(Peer peer, long id) {
    OpenRequest request = requests.get(id);
    return request != null && request.route.peer().equals(peer) ? request : null;
  }

  List<OpenRequest> listRequests() {
    return List.copyOf(requests.values());
  }

  void add(OpenRequest request, long estimatedBytes) {
    requests.put(request.id, request);
    setAwaitedBytes(request, Math.max(1, estimatedBytes), 0);
  }

  void recordArrival(OpenRequest request, long byteCount) {
    request.inTransitBytes -= byteCount;
    setAwaitedBytes(request, Math.max(1, request.awaitedBytes - byteCount), byteCount);
  }

  /** Notes the size of all answers to {@code request}, which may exceed its estimate. */
  void recordEnd(OpenRequest request, long byteCount) {
    request.inTransitBytes += byteCount;
    setAwaitedBytes(request, Math.max(request.awaitedBytes, request.inTransitBytes), 0);
  }

  /** Frees the part of its link's window that {@code request} takes. */
  void releaseWindow(OpenRequest request) {
    if (request.window != null) {
      request.window.addInFlightBytes(-request.awaitedBytes);
      request.window = null;
    }
  }

  void remove(OpenRequest request) {
    requests.remove(request.id);
    setAwaitedBytes(request, 0, 0);
  }

  private void setAwaitedBytes(OpenRequest request, long awaitedBytes, long arrivedBytes) {
    request.statistics.update(awaitedBytes - request.awaitedBytes, arrivedBytes);
    if (request.window != null) {
      request.window.addInFlightBytes(awaitedBytes - request.awaitedBytes);
    }
    usedBytes += awaitedBytes - request.awaitedBytes;
    request.awaitedBytes = awaitedBytes;
  }
}
