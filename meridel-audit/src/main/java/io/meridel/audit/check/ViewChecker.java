package io.meridel.audit.check;

import io.meridel.audit.record.Event.Delivered;
import io.meridel.audit.record.Event.SampledCopy;
import io.meridel.audit.record.Event.ViewChanged;
import io.meridel.audit.record.SubscriberKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks P12 and the other properties of extended virtual synchrony. */
final class ViewChecker {
  /**
   * One subscription's move from the regular view {@code previous} through {@code transitional}.
   */
  private record Transition(
      String serverId,
      ViewChanged previous,
      ViewChanged transitional,
      Subscription subscription,
      int startOffset,
      int endOffset) {
    int[] sortMessages() {
      return IntStream.range(startOffset, endOffset)
          .map(subscription::getMessage)
          .sorted()
          .toArray();
    }
  }

  private final History history;
  private final Topology topology;
  private final Report report;
  private final Map<String, List<String>> membersByView = new HashMap<>();
  private final Map<String, List<Transition>> transitionsByView = new LinkedHashMap<>();

  ViewChecker(History history, Topology topology, Report report) {
    this.history = history;
    this.topology = topology;
    this.report = report;
  }

  void checkViews() {
    checkRecoveredMarks();
    for (int server = 0; server < history.getServerCount(); server++) {
      history.findSubscriptions(server, SubscriberKind.VIEWS).forEach(this::checkSequence);
    }
    for (List<Transition> transitions : transitionsByView.values()) {
      for (int index = 0; index < transitions.size(); index++) {
        Transition transition = transitions.get(index);
        transitions.forEach(other -> checkTransitionalMembers(transition, other));
        if (!transition.previous().partial()) {
          transitions.subList(0, index).stream()
              .filter(
                  other ->
                      !other.previous().partial()
                          && other.previous().id().equals(transition.previous().id()))
              .findFirst()
              .ifPresent(other -> checkSameSet(transition, other));
        }
      }
    }
  }

  private void checkSequence(Subscription subscription) {
    String serverId = history.getServerId(subscription.opened.server());
    Set<String> installedIds = new HashSet<>();
    ViewChanged regular = null;
    ViewChanged transitional = null;
    int startOffset = 0;
    // Only a fault of the server makes a subscription resume. The run starts with one.
    int continuousSince = -topology.recoveryMillis;
    for (int index = 0; index < subscription.entries.size(); index++) {
      Subscription.Entry entry = subscription.entries.get(index);
      if (!(entry.event() instanceof ViewChanged view)) {
        checkDeliveries(
            subscription,
            index,
            regular == null || transitional != null ? "no regular view" : regular.id());
      } else if (view.transitional()) {
        requireProperty(
            view,
            transitional == null
                && view.members().contains(serverId)
                && regular != null
                && regular.members().containsAll(view.members()),
            "must follow a regular view, be a subset of it, and contain its server");
        transitional = view;
      } else {
        checkRegularView(view, serverId, regular == null, transitional);
        if (!view.partial() && transitional != null) {
          continuousSince = view.time();
        } else if (regular != null) {
          requireProperty(
              view,
              !topology.isHealthy(
                  subscription.opened.server(), continuousSince, Math.max(0, view.time())),
              "is partial or has no transitional view, but its server had no fault");
        }
        requireProperty(
            view,
            installedIds.add(view.id())
                || (view.partial() && regular != null && regular.id().equals(view.id())),
            "was installed before");
        if (regular != null && transitional != null) {
          transitionsByView
              .computeIfAbsent(view.id(), _ -> new ArrayList<>())
              .add(
                  new Transition(
                      serverId, regular, transitional, subscription, startOffset, entry.offset()));
        }
        regular = view;
        transitional = null;
        startOffset = entry.offset();
      }
    }
  }

  private void checkRegularView(
      ViewChanged view, String serverId, boolean isFirst, @Nullable ViewChanged transitional) {
    List<String> members = membersByView.computeIfAbsent(view.id(), _ -> view.members());
    requireProperty(
        view,
        members.equals(view.members()) && members.contains(serverId),
        "must contain its server and have the members " + members);
    if (transitional == null) {
      // A restarted server begins in a view of its own.
      requireProperty(
          view, isFirst || view.partial() || members.size() == 1, "has no transitional view");
    } else {
      requireProperty(
          view,
          transitional.id().equals(view.id()) && members.containsAll(transitional.members()),
          "does not match " + transitional);
    }
  }

  private void checkDeliveries(Subscription subscription, int entryIndex, String currentViewId) {
    Subscription.Entry entry = subscription.entries.get(entryIndex);
    String viewId = ((Delivered) entry.event()).viewId();
    for (int offset = entry.offset(); offset < subscription.getEndOffset(entryIndex); offset++) {
      int message = subscription.getMessage(offset);
      report.addCase(
          Check.SENDING_VIEW,
          viewId.equals(currentViewId),
          () ->
              "%s got %s with view %s during %s"
                  .formatted(
                      subscription.getName(),
                      history.describeMessage(message),
                      viewId,
                      currentViewId));
    }
  }

  private void checkRecoveredMarks() {
    Map<List<Object>, List<SampledCopy>> deliveriesByCopy =
        history.getEvents(SampledCopy.class).stream()
            .collect(Collectors.groupingBy(copy -> List.of(copy.message(), copy.tokenHash())));
    for (List<SampledCopy> deliveries : deliveriesByCopy.values()) {
      Optional<SampledCopy> unmarked =
          deliveries.stream().filter(copy -> !copy.recovered()).findFirst();
      if (unmarked.isEmpty()) {
        continue;
      }
      for (SampledCopy copy : deliveries) {
        report.addCase(
            Check.SENDING_VIEW,
            copy.recovered() != copy.viewId().equals(unmarked.get().viewId()),
            () -> copy + " contradicts " + unmarked.get());
      }
    }
  }

  private void checkTransitionalMembers(Transition transition, Transition other) {
    boolean sameOrigin = transition.previous().id().equals(other.previous().id());
    requireProperty(
        transition.transitional(),
        transition.transitional().members().contains(other.serverId()) == sameOrigin,
        "follows "
            + transition.previous().id()
            + ", and "
            + other.serverId()
            + " came from "
            + other.previous().id());
  }

  private void checkSameSet(Transition first, Transition second) {
    int[] firstMessages = first.sortMessages();
    int[] secondMessages = second.sortMessages();
    report.addCase(
        Check.P12,
        Arrays.equals(firstMessages, secondMessages),
        () ->
            "%s and %s delivered different sets, of %d and %d messages, in %s"
                .formatted(
                    first.serverId(),
                    second.serverId(),
                    firstMessages.length,
                    secondMessages.length,
                    first.previous()));
  }

  private void requireProperty(ViewChanged view, boolean holds, String violation) {
    report.addCase(Check.VIEWS, holds, () -> view + " " + violation);
  }
}
