package io.meridel.server.peer;

import io.meridel.server.config.Address;
import io.meridel.server.config.Build;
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
 * <p>Every version of the protocol has the first three fields, and a later one only appends fields.
 *
 * @param lowestVersion of the peer protocol. A connection uses the highest version of both ranges.
 * @param destination the name of the server that the sender expects
 * @param epoch rises each time that the sender closes all its connections to the destination
 * @param index which of the lane's parallel connections this is
 */
public record PeerHello(
    int lowestVersion,
    long clusterId,
    ServerInfo sender,
    long incarnation,
    String destination,
    long epoch,
    Lane lane,
    int index,
    int highestVersion,
    int supportedLevel) {
  /** The fields that the hello of every release begins with. */
  public record Prefix(int lowestVersion, long clusterId, ServerInfo sender) {
    private static final Codec<Prefix> PREFIX_CODEC = Codec.derive(Prefix.class);

    public Prefix {
      ClusterConfig.requireName("sender", sender.name());
    }

    /** Decodes the prefix, and rejects it unless it is from a server of this cluster. */
    static Prefix parse(SharedBuffer bytes, long clusterId) {
      Prefix prefix = PREFIX_CODEC.read(new WireReader(bytes));
      if (prefix.clusterId != clusterId) {
        throw new MalformedDataException(
            "server "
                + prefix.sender.name()
                + " belongs to another cluster, with id "
                + Ids.format(prefix.clusterId));
      }
      return prefix;
    }

    /** No release has a range that begins below {@link #VERSION} and includes it. */
    boolean hasCommonVersion() {
      return lowestVersion == VERSION;
    }
  }

  /** The only version of this build. Releases before it had no range. */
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

  /** Creates the hello of this build. */
  PeerHello(
      long clusterId,
      ServerInfo sender,
      long incarnation,
      String destination,
      long epoch,
      Lane lane,
      int index) {
    this(
        VERSION,
        clusterId,
        sender,
        incarnation,
        destination,
        epoch,
        lane,
        index,
        VERSION,
        Build.RELEASE.supportedLevel());
  }

  /** Decodes a hello, and rejects it unless it is for server {@code localName}. */
  static PeerHello parse(SharedBuffer bytes, String localName) {
    PeerHello hello = CODEC.read(new WireReader(bytes));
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
