package io.meridel.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslClientHelloHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a TLS 1.3 client on the JDK the JDK's own TLS, and any other client the default provider.
 * Past {@code jdk.tls.keyLimits} the JDK requests a key update for each record until the answer
 * arrives, and BoringSSL closes after 32 requests. Either provider can serve any client.
 */
final class TlsProviderSelector extends SslClientHelloHandler<SslContext> {
  private static final int MAX_HELLO_BYTES = 16 << 10;
  private static final int VERSION_AND_RANDOM_BYTES = 34;

  private static final int SIGNED_CERTIFICATE_TIMESTAMP = 18;
  private static final int SIGNATURE_ALGORITHMS_CERT = 50;
  private static final int KEY_SHARE = 51;

  private final SslContext defaultContext;
  private final SslContext jdkContext;
  private final long maxUnsentBytes;

  /** The JDK answers each key update, also to a client that does not read. */
  private final class UnsentLimiter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.fireChannelReadComplete();
      if (context.channel().bytesBeforeWritable() > maxUnsentBytes) {
        var _ = context.close();
      }
    }
  }

  TlsProviderSelector(SslContext defaultContext, SslContext jdkContext, long maxUnsentBytes) {
    super(MAX_HELLO_BYTES);
    this.defaultContext = defaultContext;
    this.jdkContext = jdkContext;
    this.maxUnsentBytes = maxUnsentBytes;
  }

  /** OpenSSL and BoringSSL omit {@code signature_algorithms_cert}, and Go asks for timestamps. */
  @Override
  protected Future<SslContext> lookup(ChannelHandlerContext context, @Nullable ByteBuf hello) {
    Set<Integer> extensions = hello == null ? Set.of() : parseExtensionTypes(hello.duplicate());
    boolean jdkClient =
        extensions.contains(KEY_SHARE)
            && extensions.contains(SIGNATURE_ALGORITHMS_CERT)
            && !extensions.contains(SIGNED_CERTIFICATE_TIMESTAMP);
    return context.executor().newSucceededFuture(jdkClient ? jdkContext : defaultContext);
  }

  @Override
  protected void onLookupComplete(ChannelHandlerContext context, Future<SslContext> selected) {
    if (selected.getNow().equals(jdkContext)) {
      context.pipeline().addBefore(context.name(), null, new UnsentLimiter());
    }
    context.pipeline().replace(this, null, selected.getNow().newHandler(context.alloc()));
  }

  /** Parses a ClientHello (RFC 8446, section 4.1.2). The provider rejects a malformed one. */
  private static Set<Integer> parseExtensionTypes(ByteBuf hello) {
    Set<Integer> types = new HashSet<>();
    try {
      hello.skipBytes(VERSION_AND_RANDOM_BYTES);
      hello.skipBytes(hello.readUnsignedByte());
      hello.skipBytes(hello.readUnsignedShort());
      hello.skipBytes(hello.readUnsignedByte());
      ByteBuf extensions = hello.readSlice(hello.readUnsignedShort());
      while (extensions.isReadable()) {
        types.add(extensions.readUnsignedShort());
        extensions.skipBytes(extensions.readUnsignedShort());
      }
      return types;
    } catch (IndexOutOfBoundsException truncated) {
      return Set.of();
    }
  }
}
