package io.meridel.client;

import io.meridel.client.protocol.ProducerState;
import io.meridel.client.protocol.RunBlock;
import io.meridel.wire.SharedBuffer;
import io.meridel.wire.UnknownPast;
import io.meridel.wire.WireWriter;
import io.meridel.wire.client.ClientFrame;
import io.meridel.wire.client.ClientProtocol;
import io.meridel.wire.message.BlockCompressor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Encodes frames and runs, and keeps them until a transport takes them. For one thread at a time.
 */
final class FrameWriter {
  private static final SharedBuffer NO_BLOCK = SharedBuffer.wrap(ByteBuffer.allocate(0));

  private final Transport transport;
  private final WireWriter encoder = new WireWriter();
  private final Queue<ByteBuffer> buffers = new ArrayDeque<>();
  private volatile int serverVersion;

  FrameWriter(Transport transport) {
    this.transport = transport;
  }

  void setServerVersion(int version) {
    serverVersion = version;
  }

  void addFrame(ClientFrame frame) {
    if ((frame instanceof ClientFrame.GetRetained || frame instanceof ClientFrame.RepeatRetained)
        && serverVersion >= ClientProtocol.INVESTIGATION_VERSION) {
      addFrame(new ClientFrame.AcceptRetainedUsers(), 0);
    }
    addFrame(frame, 0);
  }

  /** The run borrows the buffer of {@code compressor} until {@link #flush} returns true. */
  void addRun(
      ProducerState.Transmission<? extends RunBlock> transmission,
      @Nullable BlockCompressor compressor) {
    List<ByteBuffer> sections = transmission.run().messages().getSections();
    encodeRun(transmission, compressor == null ? sections : compressor.compressBlock(sections));
  }

  /** Returns false if the socket is full before the end. */
  boolean flush() throws IOException {
    return transport.write(buffers);
  }

  private void encodeRun(
      ProducerState.Transmission<? extends RunBlock> transmission, List<ByteBuffer> sections) {
    ProducerState.Run<? extends RunBlock> run = transmission.run();
    if (transmission.continuesProducer()) {
      addFrame(new ClientFrame.ContinueProducer(transmission.session()));
    }
    if (!transmission.unknownPast().equals(UnknownPast.DEFAULT)) {
      addFrame(
          new ClientFrame.DeclareUnknownPast(transmission.session(), transmission.unknownPast()));
    }
    if (!transmission.previousOutcomeToken().isEmpty()) {
      addFrame(
          new ClientFrame.DeclarePreviousOutcome(
              transmission.session(), transmission.previousOutcomeToken()));
    }
    if (run.messages().hasRetained()) {
      addFrame(new ClientFrame.ResendRetained(transmission.session(), transmission.firstToken()));
      if (!run.messages().entryMarks().isEmpty() && serverVersion > ClientProtocol.VERSION) {
        addFrame(
            new ClientFrame.DeclareEntryMarks(transmission.session(), run.messages().entryMarks()));
      }
    }
    ClientFrame fields =
        new ClientFrame.Publish(
            transmission.session(),
            run.firstSequence(),
            run.count(),
            transmission.token(),
            NO_BLOCK);
    addFrame(fields, sections.stream().mapToInt(ByteBuffer::remaining).sum());
    buffers.addAll(sections);
  }

  private void addFrame(ClientFrame frame, int attachmentBytes) {
    encoder.clear();
    ClientFrame.CODEC.write(encoder, frame);
    buffers.add(
        ByteBuffer.allocate(ClientProtocol.LENGTH_PREFIX_BYTES + encoder.size())
            .putInt(encoder.size() + attachmentBytes)
            .put(encoder.getView())
            .flip());
  }
}
