package io.meridel.server.peer;

import io.meridel.server.config.Address;
import io.meridel.server.config.ClusterConfig;
import io.meridel.wire.Codec;
import io.meridel.wire.Ids;
import io.meridel.wire.MalformedDataException;
import io.meridel.wire.ServerInfo;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.WireReader;
import io.meridel.wire.peer.Lane;

/**
 * The first frame in each direction of a connection between servers. The acceptor replies only to a
 * valid hello, and {@link PeerFrame}s follow the reply.
 *
 * @param version the first field in every version of the protocol
 * @param destination the name of the server that the sender expects
 * @param epoch rises each time that the sender closes all its connections to the destination
 * @param index which of the lane's parallel connections this is
 */
public record PeerHello(
    int version,
    long clusterId,
    ServerInfo sender,
    long incarnation,
    String destination,
    long epoch,
    Lane lane,
    int index) {
  static final int VERSION = 4;
  static final int MAX_BYTES = 1024;
  static final int MAX_CONNECTIONS_PER_LANE = 32;
  static final Codec<PeerHello> CODEC = Codec.derive(PeerHello.class);

  public PeerHello {
    ClusterConfig.requireName("sender", sender.name());
    ClusterConfig.requireName("site", sender.site());
    ClusterConfig.requireName("destination", destination);
    Address.parse(sender.address());
    if (index >= MAX_CONNECTIONS_PER_LANE) {
      throw new IllegalArgumentException(
          "index " + index + " must be below " + MAX_CONNECTIONS_PER_LANE);
    }
  }

  /** Decodes a hello, and rejects it unless it is for server {@code localName} of this cluster. */
  static PeerHello parse(SharedBuffer bytes, long clusterId, String localName) {
    int version = new WireReader(bytes).readInt();
    if (version != VERSION) {
      throw new MalformedDataException(
          "peer protocol version " + version + " is not supported; expected " + VERSION);
    }
    PeerHello hello = CODEC.decode(bytes);
    if (hello.clusterId != clusterId) {
      throw new MalformedDataException(
          "server "
              + hello.sender.name()
              + " belongs to another cluster, with id "
              + Ids.format(hello.clusterId));
    }
    if (!hello.destination.equals(localName) || hello.sender.name().equals(localName)) {
      throw new MalformedDataException(
          "hello from "
              + hello.sender.name()
              + " to "
              + hello.destination
              + " arrived at "
              + localName);
    }
    return hello;
  }
}
