package io.meridel.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP endpoint, written {@code host:port} or {@code [IPv6]:port}. */
public record Address(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([\\w.-]+)):(\\d{1,5})");

  public Address {
    if (port < 1 || port > 65535) {
      throw new ConfigException("port " + port + " of host " + host + " must be in 1..65535");
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Address parse(String text) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new ConfigException("address \"" + text + "\" must be host:port or [IPv6]:port");
    }
    return new Address(
        Objects.requireNonNullElse(matcher.group(1), matcher.group(2)),
        Integer.parseInt(matcher.group(3)));
  }

  /**
   * Decides without a name lookup, so any host name other than {@code localhost} is not loopback.
   */
  public boolean isLoopback() {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal == null ? host.equalsIgnoreCase("localhost") : literal.isLoopbackAddress();
  }

  /** Returns whether the host is {@code 0.0.0.0} or {@code ::}. */
  public boolean isWildcard() {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null && literal.isAnyLocalAddress();
  }

  /** Looks up the host, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
