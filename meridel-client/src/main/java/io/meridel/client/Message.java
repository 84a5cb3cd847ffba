package io.meridel.client;

import io.meridel.wire.Frontier;
import io.meridel.wire.Ids;
import io.meridel.wire.client.Token;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageId;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedBlocks;
import io.meridel.wire.message.RetainedMessage;
import io.meridel.wire.message.SubjectLevels;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A delivered message. Its subject, token and cursor are built on request. */
public final class Message {
  private final Origin origin;
  private final MessageId id;
  private final long streamSequence;

  /** The index in its block. */
  private final int index;

  private final boolean fromState;
  private @Nullable MessageReader reader;
  private byte @Nullable [] subject;
  private byte @Nullable [] payload;
  private @Nullable List<Header> headers;
  private byte @Nullable [] encodedHeaders;

  /** Null outside a consumer group. */
  @Nullable Assignment assignment;

  Message(Origin origin, MessageId id, long streamSequence, MessageReader reader) {
    this.origin = origin;
    this.id = id;
    this.streamSequence = streamSequence;
    this.reader = reader;
    this.index = reader.getIndex();
    this.fromState = false;
  }

  /** Creates a message of the retained state. */
  Message(long clusterId, RetainedMessage value, Frontier cursor) {
    RetainedMessage.Origin batch = value.origin();
    String user = value.user();
    this.origin =
        new Origin(
            clusterId,
            batch.stream(),
            batch.site(),
            batch.dependencies(),
            cursor,
            Ids.NONE,
            false,
            batch.timestampMillis(),
            unused -> user);
    this.index = 0;
    this.id = value.id();
    this.streamSequence = value.streamSequence();
    this.subject = value.subject().getBytes(StandardCharsets.UTF_8);
    this.encodedHeaders = value.encodedHeaders();
    this.payload = value.payload();
    this.fromState = true;
  }

  /** Returns whether the message was published as retained. With no payload it is a deletion. */
  public boolean isRetained() {
    return getHeaders().contains(RetainedBlocks.MARKER);
  }

  /** Returns whether the message comes from the retained state, and so is in no view. */
  public boolean isFromState() {
    return fromState;
  }

  public MessageId getId() {
    return id;
  }

  public String getSubject() {
    return new String(
        subject != null ? subject : requireReader().copySubject(), StandardCharsets.UTF_8);
  }

  public List<Header> getHeaders() {
    if (encodedHeaders != null) {
      return Header.decodeAll(ByteBuffer.wrap(encodedHeaders));
    }
    return headers != null ? headers : requireReader().getHeaders();
  }

  /** Returns the payload in an array that the caller may keep. */
  public byte[] getPayload() {
    return payload != null ? payload : prefetchPayloads().copyPayload();
  }

  /** Returns the payload with no copy. A borrowed message's view is valid only in its callback. */
  public ByteBuffer getPayloadView() {
    return payload != null ? ByteBuffer.wrap(payload) : prefetchPayloads().getPayloadView();
  }

  /** Returns the site at which the message was sequenced. */
  public String getSite() {
    return origin.site();
  }

  /**
   * Returns the authenticated user who published the message. It is empty without security, and for
   * a message that a release before 0.4.0 stored.
   */
  public Optional<String> getUser() {
    return Optional.of(origin.users().apply(index)).filter(user -> !user.isEmpty());
  }

  /**
   * Returns the sequencer's wall-clock time when it accepted the message into its stream. Clocks
   * differ, so it proves no order. A subscription with filters gets 0 from a server before release
   * 0.4.0.
   */
  public long getAcceptedAtMillis() {
    return origin.acceptedAtMillis();
  }

  /** Returns the id of the view in which the message is delivered. */
  public String getViewId() {
    return Ids.format(origin.viewId());
  }

  /** Returns whether the message was sent in another view than the one that delivers it. */
  public boolean isRecovered() {
    return origin.recovered();
  }

  /** Returns the token of this message and its causal past. */
  public Token getToken() {
    return new Token(
        origin.clusterId(), origin.dependencies().advance(origin.stream(), streamSequence));
  }

  /**
   * Returns the cursor from which a subscription at any server resumes after this message. No
   * cursor lies inside a retained state, so each of its messages but the last has the empty one.
   */
  public Token getCursor() {
    if (fromState) {
      return new Token(origin.clusterId(), origin.cursorBefore());
    }
    return new Token(
        origin.clusterId(), origin.cursorBefore().advance(origin.stream(), streamSequence));
  }

  @Override
  public String toString() {
    return "Message[id=" + id + "]";
  }

  /** Copies the content out of the receive buffer. */
  void copyContent() {
    MessageReader source = prefetchPayloads();
    subject = source.copySubject();
    headers = source.getHeaders();
    payload = source.copyPayload();
    detach();
  }

  SubjectLevels readLevels(SubjectLevels levels) {
    return requireReader().readLevels(levels);
  }

  void detach() {
    reader = null;
  }

  private MessageReader prefetchPayloads() {
    MessageReader source = requireReader();
    source.prefetchPayloads();
    return source;
  }

  private MessageReader requireReader() {
    if (reader == null) {
      throw new IllegalStateException(
          "the content of borrowed message " + id + " is readable only during its callback");
    }
    return reader;
  }

  /** What the messages of one delivery frame share. */
  record Origin(
      long clusterId,
      long stream,
      String site,
      Frontier dependencies,
      Frontier cursorBefore,
      long viewId,
      boolean recovered,
      long acceptedAtMillis,
      IntFunction<String> users) {}
}
