package io.meridel.core.retained;

import io.meridel.wire.message.RetainedMessage;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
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

  /** Returns the state in which {@code subject} has exactly {@code messages}. */
  RetainedState withMessages(String subject, List<RetainedMessage> messages) {
    List<RetainedMessage> previous = getMessages(subject);
    long newNextRank = nextRank;
    for (RetainedMessage message : messages) {
      newNextRank = Math.max(newNextRank, message.deliveryRank() + 1);
    }
    return new RetainedState(
        replaceMessages(root, subject, List.copyOf(messages)),
        messageCount + messages.size() - previous.size(),
        byteCount + sumBytes(messages) - sumBytes(previous),
        newNextRank);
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

  private static @Nullable Node replaceMessages(
      @Nullable Node node, String subject, List<RetainedMessage> messages) {
    if (node == null) {
      return messages.isEmpty() ? null : new Node(subject, messages, null, null, 1);
    }
    int order = subject.compareTo(node.subject);
    if (order < 0) {
      return balanceNode(node, replaceMessages(node.left, subject, messages), node.right);
    } else if (order > 0) {
      return balanceNode(node, node.left, replaceMessages(node.right, subject, messages));
    } else if (!messages.isEmpty()) {
      return new Node(subject, messages, node.left, node.right, node.height);
    } else if (node.right == null) {
      return node.left;
    }
    Node successor = node.right;
    while (successor.left != null) {
      successor = successor.left;
    }
    return balanceNode(
        successor, node.left, replaceMessages(node.right, successor.subject, List.of()));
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
