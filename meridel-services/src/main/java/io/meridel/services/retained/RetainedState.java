package io.meridel.services.retained;

import io.meridel.wire.message.RetainedMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from subjects to their retained messages. It is a persistent AVL tree, so a
 * snapshot costs nothing and any thread can read one.
 */
public final class RetainedState {
  public static final RetainedState EMPTY = new RetainedState(null, 0, 0, 0);

  private record Node(
      String subject,
      List<RetainedMessage> messages,
      @Nullable Node left,
      @Nullable Node right,
      int height) {
    Node withChildren(@Nullable Node newLeft, @Nullable Node newRight) {
      int newHeight = 1 + Math.max(getHeight(newLeft), getHeight(newRight));
      return new Node(subject, messages, newLeft, newRight, newHeight);
    }
  }

  private final @Nullable Node root;
  private final long messageCount;
  private final long byteCount;
  private final long nextRank;

  private RetainedState(@Nullable Node root, long messageCount, long byteCount, long nextRank) {
    this.root = root;
    this.messageCount = messageCount;
    this.byteCount = byteCount;
    this.nextRank = nextRank;
  }

  public static long sumBytes(List<RetainedMessage> messages) {
    long sum = 0;
    for (RetainedMessage message : messages) {
      sum += message.computeBytes();
    }
    return sum;
  }

  public long getMessageCount() {
    return messageCount;
  }

  /** Returns what the state counts against the quota. */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns a number above the {@link RetainedMessage#deliveryRank} of every message. */
  long getNextRank() {
    return nextRank;
  }

  /** Returns a subject's messages in {@link RetainedMessage#ACCEPTANCE_ORDER}. */
  public List<RetainedMessage> getMessages(String subject) {
    for (Node node = root; node != null; ) {
      int order = subject.compareTo(node.subject);
      if (order == 0) {
        return node.messages;
      }
      node = order < 0 ? node.left : node.right;
    }
    return List.of();
  }

  /** Returns the messages of each subject from {@code firstSubject} on, ascending by subject. */
  Iterator<List<RetainedMessage>> iterateFrom(String firstSubject) {
    ArrayDeque<Node> path = new ArrayDeque<>();
    pushPath(path, root, firstSubject);
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return !path.isEmpty();
      }

      @Override
      public List<RetainedMessage> next() {
        Node node = path.pop();
        pushPath(path, node.right, "");
        return node.messages;
      }
    };
  }

  /**
   * Returns the state in which each subject of {@code changes} has exactly its messages there. The
   * changes share the nodes that they copy, so adjacent subjects cost constant time each.
   */
  RetainedState withMessages(Map<String, List<RetainedMessage>> changes) {
    List<Map.Entry<String, List<RetainedMessage>>> sorted = new ArrayList<>(changes.entrySet());
    sorted.sort(Map.Entry.comparingByKey());
    Update update = new Update(sorted, this);
    Node newRoot = update.applyChanges(root, 0, sorted.size());
    return new RetainedState(newRoot, update.messageCount, update.byteCount, update.nextRank);
  }

  /** Applies sorted changes to a tree, and keeps its totals. */
  private static final class Update {
    final List<Map.Entry<String, List<RetainedMessage>>> changes;
    long messageCount;
    long byteCount;
    long nextRank;

    Update(List<Map.Entry<String, List<RetainedMessage>>> changes, RetainedState state) {
      this.changes = changes;
      this.messageCount = state.messageCount;
      this.byteCount = state.byteCount;
      this.nextRank = state.nextRank;
    }

    /** Applies the changes {@code start..end - 1}, which are all that belong below {@code node}. */
    @Nullable Node applyChanges(@Nullable Node node, int start, int end) {
      if (start == end) {
        return node;
      }
      int middle = (start + end) >>> 1;
      Node top =
          node != null ? node : new Node(changes.get(middle).getKey(), List.of(), null, null, 1);
      int index = node == null ? middle : findFirstIndex(top.subject, start, end);
      boolean changed = index < end && changes.get(index).getKey().equals(top.subject);
      Node left = applyChanges(top.left, start, index);
      Node right = applyChanges(top.right, changed ? index + 1 : index, end);
      if (!changed) {
        return joinTrees(left, top, right);
      }
      List<RetainedMessage> messages = List.copyOf(changes.get(index).getValue());
      messageCount += GapTombstones.isKey(top.subject) ? 0 : messages.size() - top.messages.size();
      byteCount += sumBytes(messages) - sumBytes(top.messages);
      for (RetainedMessage message : messages) {
        nextRank = Math.max(nextRank, message.deliveryRank() + 1);
      }
      if (!messages.isEmpty()) {
        return joinTrees(
            left, new Node(messages.getFirst().subject(), messages, null, null, 1), right);
      }
      return right == null ? left : joinTrees(left, findFirst(right), removeFirst(right));
    }

    /** Returns the first index whose subject is not below {@code subject}, or {@code end}. */
    private int findFirstIndex(String subject, int start, int end) {
      int low = start;
      for (int high = end; low < high; ) {
        int middle = (low + high) >>> 1;
        if (changes.get(middle).getKey().compareTo(subject) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }

  private static void pushPath(ArrayDeque<Node> path, @Nullable Node top, String firstSubject) {
    for (Node node = top; node != null; ) {
      if (node.subject.compareTo(firstSubject) >= 0) {
        path.push(node);
        node = node.left;
      } else {
        node = node.right;
      }
    }
  }

  /** Returns a balanced tree of {@code left}, the content of {@code middle}, and {@code right}. */
  private static Node joinTrees(@Nullable Node left, Node middle, @Nullable Node right) {
    if (left != null && left.height > getHeight(right) + 1) {
      return balanceNode(left, left.left, joinTrees(left.right, middle, right));
    }
    if (right != null && right.height > getHeight(left) + 1) {
      return balanceNode(right, joinTrees(left, middle, right.left), right.right);
    }
    return middle.withChildren(left, right);
  }

  private static Node findFirst(Node node) {
    return node.left == null ? node : findFirst(node.left);
  }

  private static @Nullable Node removeFirst(Node node) {
    return node.left == null ? node.right : balanceNode(node, removeFirst(node.left), node.right);
  }

  private static Node balanceNode(Node node, @Nullable Node left, @Nullable Node right) {
    if (left != null && left.height > getHeight(right) + 1) {
      if (getHeight(left.left) >= getHeight(left.right)) {
        return left.withChildren(left.left, node.withChildren(left.right, right));
      }
      Node pivot = Objects.requireNonNull(left.right);
      return pivot.withChildren(
          left.withChildren(left.left, pivot.left), node.withChildren(pivot.right, right));
    }
    if (right != null && right.height > getHeight(left) + 1) {
      if (getHeight(right.right) >= getHeight(right.left)) {
        return right.withChildren(node.withChildren(left, right.left), right.right);
      }
      Node pivot = Objects.requireNonNull(right.left);
      return pivot.withChildren(
          node.withChildren(left, pivot.left), right.withChildren(pivot.right, right.right));
    }
    return node.withChildren(left, right);
  }

  private static int getHeight(@Nullable Node node) {
    return node == null ? 0 : node.height;
  }
}
