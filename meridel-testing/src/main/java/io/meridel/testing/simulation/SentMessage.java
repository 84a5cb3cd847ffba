package io.meridel.testing.simulation;

import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import io.meridel.wire.message.Header;
import io.meridel.wire.message.MessageBlockBuilder;
import io.meridel.wire.message.MessageReader;
import io.meridel.wire.message.RetainedBlocks;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the harness knows about one message. */
public final class SentMessage {
  /** The stamp of a message with few observations. */
  private static final int MAX_STAMP_BYTES = 100;

  final int client;
  final long counter;
  final long sendMicros;
  final byte[] payload;

  /** The tokens of what the client had newly received or been given when it sent the message. */
  final List<Frontier> causeTokens;

  final ProducerId producer;
  final long producerSequence;

  /** Null until the message is acknowledged. */
  @Nullable Frontier token;

  /** The client's server at the time of sending, and what that had delivered then. */
  @Nullable ServerProcess sendProcess;

  Frontier deliveredAtSend = Frontier.EMPTY;

  /** {@link #deliveredAtSend} if that server got the first transmission. */
  Frontier requiredPast = Frontier.EMPTY;

  /** The index of the site of {@link #sendProcess}. */
  int sendSiteIndex;

  /**
   * {@link #deliveredAtSend} while only servers of other sites have fixed its past or got a
   * transmission.
   */
  Frontier previousSitePast = Frontier.EMPTY;

  /**
   * What each other server had synced of {@link #deliveredAtSend}, by name. It is empty unless the
   * roster can change.
   */
  Map<String, Frontier> secondCopiesAtSend = Map.of();

  int checkedCopyCount;

  /** The token that an outbox keeps. Null until the message is transmitted. */
  @Nullable Frontier firstToken;

  List<String> storedOn = List.of();
  long stream;
  long streamSequence;
  boolean held;
  boolean refused;

  /** If set, it replaces the default subject of a message that is not retained. */
  @Nullable String subject;

  /** Null unless the message is retained. */
  @Nullable String retainedSubject;

  /** A deletion has no payload, so its stamp travels in a header. */
  boolean deletion;

  SentMessage(
      int client,
      long counter,
      long sendMicros,
      byte[] payload,
      List<Frontier> causeTokens,
      ProducerId producer,
      long producerSequence) {
    this.client = client;
    this.counter = counter;
    this.sendMicros = sendMicros;
    this.payload = payload;
    this.causeTokens = causeTokens;
    this.producer = producer;
    this.producerSequence = producerSequence;
  }

  /** Returns the stamp and padding of the message at {@code reader}. */
  static ByteBuffer readContent(MessageReader reader) {
    return reader.getPayloadLength() > 0
        ? reader.getPayloadView()
        : ByteBuffer.wrap(Base64.getDecoder().decode(reader.getHeaders().getLast().value()));
  }

  /** Makes the payload incompressible. It must not have been transmitted. */
  void randomizePadding(RandomGenerator random) {
    for (int index = payload.length - 1; index >= MAX_STAMP_BYTES; index--) {
      payload[index] = (byte) random.nextInt();
    }
  }

  void appendTo(MessageBlockBuilder block) {
    if (retainedSubject == null) {
      String defaultSubject = causeTokens.isEmpty() ? "track/hold" : "track/release";
      block.add(subject == null ? defaultSubject : subject, List.of(), payload);
    } else if (deletion) {
      Header stamp = new Header("stamp", Base64.getEncoder().encodeToString(payload));
      block.add(retainedSubject, List.of(RetainedBlocks.MARKER, stamp), new byte[0]);
    } else {
      block.add(retainedSubject, List.of(RetainedBlocks.MARKER), payload);
    }
  }

  public long getCounter() {
    return counter;
  }

  public long getSendMicros() {
    return sendMicros;
  }

  public boolean isStored() {
    return token != null;
  }

  public boolean isHeld() {
    return held;
  }

  public boolean isRefused() {
    return refused;
  }

  public List<String> getStoredOn() {
    return storedOn;
  }

  /** Returns the token of the first acknowledgement. */
  public Frontier getToken() {
    return Objects.requireNonNull(token, () -> this + " is not acknowledged");
  }

  @Override
  public String toString() {
    return "message " + counter + " of client " + client + " (sequence " + producerSequence + ")";
  }
}
