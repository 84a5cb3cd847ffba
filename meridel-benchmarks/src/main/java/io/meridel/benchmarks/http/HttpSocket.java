package io.meridel.benchmarks.http;

import io.meridel.server.config.Address;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;

/** A blocking HTTP connection. The JDK's client would take more CPU time than the server. */
final class HttpSocket implements AutoCloseable {
  private static final String LENGTH_HEADER = "content-length: ";

  private final Socket socket = new Socket();
  private final InputStream input;

  HttpSocket(String address) throws IOException {
    socket.setTcpNoDelay(true);
    socket.connect(Address.parse(address).resolve());
    input = new BufferedInputStream(socket.getInputStream(), 2048);
  }

  /** Returns the body of a response with status 200. */
  String post(String path, CharSequence body) throws IOException {
    write("POST " + path + " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
    int length = readHead();
    if (length >= 0) {
      return readText(length);
    }
    StringBuilder text = new StringBuilder();
    do {
      length = Integer.parseInt(readLine(), 16);
      text.append(readText(length));
      readLine();
    } while (length > 0);
    return text.toString();
  }

  /** With HTTP/1.0 the events are not in chunks. */
  void subscribe(String query) throws IOException {
    write("GET /v1/messages?" + query + " HTTP/1.0\r\n\r\n");
    readHead();
  }

  String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the server closed the connection");
      }
      line.append((char) next);
    }
    return line.toString().stripTrailing();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** Returns the content's length, or -1. */
  private int readHead() throws IOException {
    String status = readLine();
    int length = -1;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.startsWith(LENGTH_HEADER)) {
        length = Integer.parseInt(line.substring(LENGTH_HEADER.length()));
      }
    }
    if (!status.endsWith("200 OK")) {
      throw new IOException(status + ": " + readText(Math.clamp(length, 0, 500)));
    }
    return length;
  }

  private String readText(int length) throws IOException {
    return new String(input.readNBytes(length), StandardCharsets.ISO_8859_1);
  }

  private void write(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
  }
}
