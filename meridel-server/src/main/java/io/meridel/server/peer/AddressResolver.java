package io.meridel.server.peer;

import io.meridel.server.config.Address;
import io.meridel.server.config.ConfigException;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Resolves host names off the I/O threads. The last good answer stays in use while a lookup runs or
 * fails, so a site that is cut off from its name server still connects internally.
 */
final class AddressResolver {
  private final Map<Address, InetSocketAddress> answers = new ConcurrentHashMap<>();
  private final Map<Address, CompletableFuture<InetSocketAddress>> lookups = new HashMap<>();

  /** Called by one thread. The result is an unresolved address if no lookup has ever succeeded. */
  CompletableFuture<InetSocketAddress> resolve(String text) {
    Address address;
    try {
      address = Address.parse(text);
    } catch (ConfigException invalidRosterEntry) {
      return CompletableFuture.completedFuture(InetSocketAddress.createUnresolved(text, 0));
    }
    if (NetUtil.createByteArrayFromIpAddressString(address.host()) != null) {
      return CompletableFuture.completedFuture(address.resolve());
    }
    CompletableFuture<InetSocketAddress> lookup = lookups.get(address);
    if (lookup == null || lookup.isDone()) {
      lookup =
          CompletableFuture.supplyAsync(
              () -> lookUp(address), Thread.ofPlatform().daemon().name("resolver")::start);
      lookups.put(address, lookup);
    }
    InetSocketAddress answer = answers.get(address);
    return answer == null ? lookup : CompletableFuture.completedFuture(answer);
  }

  private InetSocketAddress lookUp(Address address) {
    InetSocketAddress answer = address.resolve();
    if (!answer.isUnresolved()) {
      answers.put(address, answer);
    }
    return answer;
  }
}
