package io.meridel.mqtt;

import io.meridel.server.session.ClientChannel;
import io.meridel.wire.WireWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The packets of one connection that its socket has not taken. The encoder and TLS copy what they
 * get, so a payload is passed on in chunks, and only while the socket takes them. A client that
 * stops reading then holds a few kibibytes of its own, and shares the rest with other subscribers.
 *
 * <p>As a handler it lies between the encoder and the socket.
 */
final class SendQueue extends ChannelOutboundHandlerAdapter {
  private static final int CHUNK_BYTES = 8 << 10;

  /** With a low mark of 1, {@link Channel#bytesBeforeWritable} is all that a full socket leaves. */
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1, CHUNK_BYTES);

  private static final int ENTRY_BYTES = 512;
  private static final int MAX_ENTRIES_WITHOUT_MEMORY = 256;

  private static final class Entry {
    final MqttMessage packet;
    final @Nullable OutboundMessage message;
    int payloadOffset;

    Entry(MqttMessage packet, @Nullable OutboundMessage message) {
      this.packet = packet;
      this.message = message;
    }
  }

  private final ClientChannel client;
  private final Channel channel;
  private final UnsentMemory memory;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>(1);
  private long chargedBytes;
  private boolean blocked;
  private boolean progressed;

  SendQueue(ClientChannel client, UnsentMemory memory) {
    this.client = client;
    this.channel = client.getChannel();
    this.memory = memory;
    channel.config().setWriteBufferWaterMark(WATER_MARK);
  }

  /** Returns whether the socket was full at the last write. {@link #resume} must then follow. */
  boolean isBlocked() {
    return blocked;
  }

  /** Returns whether any byte of a message was passed on since the previous call. */
  boolean pollProgress() {
    boolean result = progressed;
    progressed = false;
    return result;
  }

  /** Takes ownership of {@code message}, whose payload replaces that of a PUBLISH packet. */
  void add(MqttMessage packet, @Nullable OutboundMessage message) {
    entries.add(new Entry(packet, message));
    if (!blocked) {
      writeEntries(false);
    }
    // Messages stop at a full socket, so only unread replies can add up.
    if (entries.size() > MAX_ENTRIES_WITHOUT_MEMORY && memory.quota.isExhausted()) {
      client.abort();
    }
    if (client.isClosing()) {
      discardEntries();
    } else if (message != null && !entries.isEmpty()) {
      message.retain(memory);
    }
    updateCharge();
  }

  void resume() {
    writeEntries(false);
    updateCharge();
  }

  /** Sends all packets and closes, or closes at once if there is no memory for their copies. */
  void closeAfterWrites() {
    if (!entries.isEmpty() && memory.quota.isHalfUsed()) {
      client.abort();
    } else {
      writeEntries(true);
      updateCharge();
      client.closeAfterWrites();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    discardEntries();
    updateCharge();
  }

  /** Adds the chunks that follow an encoded PUBLISH to its Remaining Length. */
  @Override
  public void write(ChannelHandlerContext context, Object output, ChannelPromise promise) {
    Entry entry = entries.peek();
    int followingBytes =
        entry == null || entry.message == null || entry.payloadOffset > 0
            ? 0
            : entry.message.getContent().payload().length - CHUNK_BYTES;
    if (followingBytes > 0) {
      ByteBuf packet = (ByteBuf) output;
      ByteBuf header = context.alloc().buffer().writeByte(packet.readByte());
      packet.readerIndex(packet.forEachByte(lengthByte -> lengthByte < 0) + 1);
      WireWriter length = new WireWriter();
      length.writeVarint((long) packet.readableBytes() + followingBytes);
      var _ = context.write(header.writeBytes(length.getView()));
    }
    var _ = context.write(output, promise);
  }

  private void writeEntries(boolean ignoreFullSocket) {
    while (!entries.isEmpty() && (ignoreFullSocket || client.isWritable())) {
      progressed |= entries.getFirst().message != null;
      if (writeChunk(entries.getFirst())) {
        releaseEntry(entries.removeFirst());
      }
      if (!channel.isWritable()) {
        channel.flush();
      }
    }
    blocked = !client.isWritable();
  }

  /** Returns whether the packet is complete. */
  private boolean writeChunk(Entry entry) {
    if (entry.message == null) {
      client.write(entry.packet);
      return true;
    }
    byte[] payload = entry.message.getContent().payload();
    int length = Math.min(CHUNK_BYTES, payload.length - entry.payloadOffset);
    ByteBuf chunk = Unpooled.wrappedBuffer(payload, entry.payloadOffset, length);
    client.write(
        entry.payloadOffset == 0 ? ((MqttPublishMessage) entry.packet).replace(chunk) : chunk);
    entry.payloadOffset += length;
    return entry.payloadOffset == payload.length;
  }

  private void discardEntries() {
    entries.forEach(SendQueue::releaseEntry);
    entries.clear();
  }

  private void updateCharge() {
    long socketBytes = channel.isActive() ? channel.bytesBeforeWritable() : 0;
    long bytes = (long) entries.size() * ENTRY_BYTES + socketBytes;
    if (bytes != chargedBytes) {
      memory.quota.charge(bytes - chargedBytes);
      chargedBytes = bytes;
    }
  }

  private static void releaseEntry(Entry entry) {
    if (entry.message != null) {
      entry.message.release();
    }
  }
}
