package io.meridel.server.session;

import io.meridel.wire.client.ErrorCode;
import io.meridel.wire.client.ServerFrame;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** The stripes that clients were offered and have not joined, by their secret single-use keys. */
final class StripeOffers {
  private final Map<String, Offer> offers = new ConcurrentHashMap<>();

  private record Offer(Channel main, StripeWriter writer, int index) {}

  /** Creates an offer that is valid for as long as {@code main} is open. */
  ServerFrame.StripeOffer createOffer(Channel main, StripeWriter writer, int index) {
    String key = UUID.randomUUID().toString();
    offers.put(key, new Offer(main, writer, index));
    main.closeFuture().addListener(_ -> offers.remove(key));
    return new ServerFrame.StripeOffer(index, key);
  }

  /** Makes {@code stripe} a part of the connection that got {@code key}. They close together. */
  void acceptOffer(String key, Channel stripe, boolean verified) {
    Offer offer = offers.remove(key);
    if (offer == null) {
      throw new SessionException(ErrorCode.NOT_FOUND, "no open stripe offer has this key");
    }
    offer.main.closeFuture().addListener(_ -> closeChannel(stripe));
    stripe.closeFuture().addListener(_ -> closeChannel(offer.main));
    offer.writer.addStripe(offer.index, stripe, verified);
  }

  private static void closeChannel(Channel channel) {
    var _ = channel.close();
  }
}
