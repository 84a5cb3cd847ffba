package io.meridel.testing.simulation;

import io.meridel.wire.Frontier;
import io.meridel.wire.ProducerId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the harness knows about one message. */
public final class SentMessage {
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

  List<String> storedOn = List.of();
  long stream;
  long streamSequence;
  boolean held;
  boolean refused;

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
