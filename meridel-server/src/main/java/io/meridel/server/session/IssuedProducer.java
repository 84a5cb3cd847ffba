package io.meridel.server.session;

import io.meridel.wire.Frontier;
import io.meridel.wire.NamedIds;
import io.meridel.wire.ProducerId;
import io.meridel.wire.RefusalReason;
import io.meridel.wire.message.InvalidMessageException;
import io.meridel.wire.message.MessageId;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A producer id for a client that numbers its own messages, and the rules for those numbers. They
 * keep one id from naming two messages, so delivery can identify a resend by its id alone.
 *
 * <ul>
 *   <li>A new message has the next number of this object's id. An app that has restarted, or that
 *       was restored or cloned, therefore cannot reuse a number by accident.
 *   <li>A resend is marked, and has any id that was issued to the same user.
 *   <li>Both have the token from before their first transmission.
 * </ul>
 */
public final class IssuedProducer {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final HexFormat HEX = HexFormat.of();
  private static final int LONG_DIGITS = 16;
  private static final Pattern ID_FORMAT = Pattern.compile("[0-9a-f]{40}");

  /**
   * What a client states about one message.
   *
   * @param producer the text of an issued id
   * @param firstToken has the message's causes, and alone fixes which retained values of other
   *     producers it replaces
   * @param resend whether the message may have been transmitted before
   */
  public record Numbering(String producer, long sequence, Frontier firstToken, boolean resend) {}

  private final String user;
  private final String text;
  private final ProducerId id;
  private long nextSequence = 1;

  /** The numbers that the client has resent in a row under another id. */
  private @Nullable MessageId firstResent;

  private long lastResentSequence;

  /** Issues an id. Those of one {@code user} and {@code clientHash} share their high half. */
  public IssuedProducer(String user, long clientHash) {
    this.user = user;
    text = formatId(clientHash, ProducerId.generate(RANDOM).low());
    id = parseId(text);
  }

  /** Returns the id as the client gets it. */
  public String getText() {
    return text;
  }

  /** Returns whether {@code producer} was issued to the same client, now or earlier. */
  public boolean isSameClient(ProducerId producer) {
    return producer.high() == id.high();
  }

  /**
   * Returns the id of the client's next message.
   *
   * @throws InvalidMessageException if {@code numbering} breaks a rule
   */
  public MessageId acceptMessage(Numbering numbering) {
    boolean ownId = numbering.producer().equals(text);
    MessageId message =
        new MessageId(ownId ? id : parseId(numbering.producer()), numbering.sequence());
    if (ownId) {
      checkNotAbove(message.sequence(), nextSequence);
      if (message.sequence() < nextSequence && !numbering.resend()) {
        throw createConflict(
            "sequence %d is used, and the message is not marked as a resend; the next number is %d"
                .formatted(message.sequence(), nextSequence));
      }
      nextSequence = Math.max(nextSequence, message.sequence() + 1);
    } else if (numbering.resend()) {
      recordResend(message);
    } else {
      throw createConflict(
          "producer %s is from an earlier connection and takes only messages that are marked as resends; new messages need producer %s"
              .formatted(numbering.producer(), text));
    }
    return message;
  }

  /** A number that followed its successor would depend on it, and neither would be delivered. */
  private void recordResend(MessageId message) {
    if (firstResent == null || !firstResent.producer().equals(message.producer())) {
      firstResent = message;
      lastResentSequence = 0;
    } else if (message.sequence() < firstResent.sequence()) {
      throw new InvalidMessageException(
          RefusalReason.SEQUENCE_GAP,
          "resent sequence %d follows %d; resends must ascend"
              .formatted(message.sequence(), firstResent.sequence()));
    } else {
      checkNotAbove(message.sequence(), lastResentSequence + 1);
    }
    lastResentSequence = Math.max(lastResentSequence, message.sequence());
  }

  private static void checkNotAbove(long sequence, long expectedSequence) {
    if (sequence > expectedSequence) {
      throw new InvalidMessageException(
          RefusalReason.SEQUENCE_GAP,
          "sequence is %d, expected %d".formatted(sequence, expectedSequence));
    }
  }

  /** The checksum rejects an id that an app has made up or damaged. It is no secret. */
  private String formatId(long clientHash, long random) {
    String fields = HEX.toHexDigits(clientHash) + HEX.toHexDigits(random);
    return fields + HEX.toHexDigits((int) hashForUser(fields));
  }

  /** The high half is a hash with the user, so that no text names another user's producer. */
  private ProducerId parseId(String producer) {
    if (ID_FORMAT.matcher(producer).matches()) {
      long clientHash = HexFormat.fromHexDigitsToLong(producer, 0, LONG_DIGITS);
      long random = HexFormat.fromHexDigitsToLong(producer, LONG_DIGITS, 2 * LONG_DIGITS);
      ProducerId parsed = new ProducerId(hashForUser(HEX.toHexDigits(clientHash)), random);
      if (producer.equals(formatId(clientHash, random)) && !NamedIds.isNamed(parsed)) {
        return parsed;
      }
    }
    throw createConflict(
        "producer \"%s\" is not an id that a server has issued to this user".formatted(producer));
  }

  private long hashForUser(String fields) {
    return ProducerId.hashName("issued\0" + fields + "\0" + user).high();
  }

  private static InvalidMessageException createConflict(String message) {
    return new InvalidMessageException(RefusalReason.SEQUENCE_CONFLICT, message);
  }
}
