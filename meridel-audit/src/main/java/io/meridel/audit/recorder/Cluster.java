package io.meridel.audit.recorder;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.hivemq.client.mqtt.MqttClient;
import com.hivemq.client.mqtt.MqttClientBuilder;
import com.hivemq.client.mqtt.MqttClientSslConfig;
import com.hivemq.client.mqtt.lifecycle.MqttClientDisconnectedListener;
import com.hivemq.client.mqtt.mqtt3.Mqtt3AsyncClient;
import com.hivemq.client.mqtt.mqtt3.Mqtt3ClientBuilder;
import com.hivemq.client.mqtt.mqtt5.Mqtt5AsyncClient;
import com.hivemq.client.mqtt.mqtt5.Mqtt5ClientBuilder;
import io.meridel.audit.record.ServerName;
import io.meridel.client.ClientOptions;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The servers of a cluster file, and the configuration of clients for them. */
final class Cluster {
  static final int TIMEOUT_SECONDS = 5;

  /** Longer than the 5 s after which a server refuses a session that it cannot resume. */
  static final int CONNACK_TIMEOUT_MILLIS = 7000;

  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
          .build();

  private record Server(ServerName name, String client, String mqtt, String http) {}

  /** HTTPS connections are reused only with the same {@code socketFactory}. */
  private record Credentials(
      String user,
      String password,
      TrustManagerFactory trust,
      SSLContext sslContext,
      SSLSocketFactory socketFactory) {}

  private final List<Server> servers = new ArrayList<>();
  private final @Nullable Credentials credentials;

  Cluster(Path clusterFile, @Nullable Path credentialsFile)
      throws IOException, GeneralSecurityException {
    for (JsonNode site : MAPPER.readTree(clusterFile.toFile()).path("sites")) {
      for (JsonNode server : site.path("servers")) {
        servers.add(
            new Server(
                new ServerName(
                    requireText(server, "id", clusterFile), requireText(site, "name", clusterFile)),
                requireText(server, "client", clusterFile),
                requireText(server, "mqtt", clusterFile),
                requireText(server, "http", clusterFile)));
      }
    }
    if (servers.isEmpty()) {
      throw new IllegalArgumentException(clusterFile + " has no sites[].servers[]");
    }
    credentials = credentialsFile == null ? null : readCredentials(credentialsFile);
  }

  private static String requireText(JsonNode object, String key, Path file) {
    if (!object.path(key).isTextual()) {
      throw new IllegalArgumentException(file + " lacks the required key \"" + key + "\"");
    }
    return object.path(key).asText();
  }

  private static Credentials readCredentials(Path file)
      throws IOException, GeneralSecurityException {
    JsonNode json = MAPPER.readTree(file.toFile());
    byte[] certificate = requireText(json, "caCertificate", file).getBytes(StandardCharsets.UTF_8);
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry(
        "ca",
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(certificate)));
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return new Credentials(
        requireText(json, "user", file),
        requireText(json, "password", file),
        trust,
        context,
        context.getSocketFactory());
  }

  List<ServerName> getServerNames() {
    return servers.stream().map(Server::name).toList();
  }

  int getServerCount() {
    return servers.size();
  }

  ClientOptions createPinnedOptions(int server) {
    return createOptions(List.of(servers.get(server)));
  }

  /** Lists all servers, beginning with {@code firstServer}. */
  ClientOptions createFailoverOptions(int firstServer) {
    List<Server> rotated = new ArrayList<>(servers);
    Collections.rotate(rotated, -firstServer);
    return createOptions(rotated);
  }

  private ClientOptions createOptions(List<Server> targets) {
    ClientOptions options =
        new ClientOptions(targets.stream().map(Server::client).toList())
            .setConnectTimeout(Duration.ofSeconds(TIMEOUT_SECONDS));
    return credentials == null
        ? options
        : options
            .setSslContext(credentials.sslContext())
            .setCredentials(credentials.user(), credentials.password());
  }

  Mqtt3AsyncClient createMqtt3Client(int server, String identifier) {
    Mqtt3ClientBuilder builder = createMqttBuilder(server).identifier(identifier).useMqttVersion3();
    return credentials == null
        ? builder.buildAsync()
        : builder
            .simpleAuth()
            .username(credentials.user())
            .password(credentials.password().getBytes(StandardCharsets.UTF_8))
            .applySimpleAuth()
            .buildAsync();
  }

  Mqtt5AsyncClient createMqtt5Client(int server, MqttClientDisconnectedListener listener) {
    Mqtt5ClientBuilder builder =
        createMqttBuilder(server).addDisconnectedListener(listener).useMqttVersion5();
    if (credentials != null) {
      builder =
          builder
              .simpleAuth()
              .username(credentials.user())
              .password(StandardCharsets.UTF_8.encode(credentials.password()))
              .applySimpleAuth();
    }
    return builder.buildAsync();
  }

  Socket openMqttSocket(int server) throws IOException {
    URI address = getMqttAddress(server);
    Socket socket = credentials == null ? new Socket() : credentials.socketFactory().createSocket();
    if (socket instanceof SSLSocket sslSocket) {
      SSLParameters parameters = sslSocket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      sslSocket.setSSLParameters(parameters);
    }
    socket.setTcpNoDelay(true);
    socket.connect(
        new InetSocketAddress(address.getHost(), address.getPort()), TIMEOUT_SECONDS * 1000);
    return socket;
  }

  /** Returns the user name and password fields of a CONNECT, or no bytes without credentials. */
  byte[] encodeMqttLogin() {
    ByteArrayOutputStream fields = new ByteArrayOutputStream();
    if (credentials != null) {
      fields.writeBytes(MqttConnection.encodeString(credentials.user()));
      fields.writeBytes(MqttConnection.encodeString(credentials.password()));
    }
    return fields.toByteArray();
  }

  private URI getMqttAddress(int server) {
    return URI.create("mqtt://" + servers.get(server).mqtt());
  }

  private MqttClientBuilder createMqttBuilder(int server) {
    URI address = getMqttAddress(server);
    MqttClientSslConfig ssl =
        credentials == null
            ? null
            : MqttClientSslConfig.builder().trustManagerFactory(credentials.trust()).build();
    return MqttClient.builder()
        .transportConfig()
        .serverHost(address.getHost())
        .serverPort(address.getPort())
        .sslConfig(ssl)
        .socketConnectTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .mqttConnectTimeout(CONNACK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .applyTransportConfig();
  }

  JsonNode fetchStatus(int server) throws IOException {
    return readJson(openHttpConnection(server, "/status"));
  }

  JsonNode postJson(int server, String path, Object body) throws IOException {
    HttpURLConnection connection = openHttpConnection(server, path);
    byte[] bytes = MAPPER.writeValueAsBytes(body);
    connection.setDoOutput(true);
    connection.setRequestProperty("Content-Type", "application/json");
    // Without a fixed length, the JDK repeats a POST whose connection fails.
    connection.setFixedLengthStreamingMode(bytes.length);
    try (OutputStream output = connection.getOutputStream()) {
      output.write(bytes);
    }
    return readJson(connection);
  }

  /** An empty {@code lastEventId} starts at the earliest message. */
  BufferedReader openEventStream(int server, String path, String lastEventId) throws IOException {
    HttpURLConnection connection = openHttpConnection(server, path);
    if (!lastEventId.isEmpty()) {
      connection.setRequestProperty("Last-Event-ID", lastEventId);
    }
    return new BufferedReader(
        new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8));
  }

  /** A publish that has not stored all its messages has its outcomes with status 409. */
  private static JsonNode readJson(HttpURLConnection connection) throws IOException {
    try (InputStream input =
        connection.getResponseCode() == HttpURLConnection.HTTP_CONFLICT
            ? connection.getErrorStream()
            : connection.getInputStream()) {
      return MAPPER.readTree(input);
    }
  }

  /** Unlike {@code HttpClient}, this has a timeout for each read, which ends a silent stream. */
  private HttpURLConnection openHttpConnection(int server, String path) throws IOException {
    String scheme = credentials == null ? "http://" : "https://";
    HttpURLConnection connection =
        (HttpURLConnection)
            URI.create(scheme + servers.get(server).http() + path).toURL().openConnection();
    connection.setConnectTimeout(TIMEOUT_SECONDS * 1000);
    connection.setReadTimeout(TIMEOUT_SECONDS * 1000);
    if (credentials != null) {
      ((HttpsURLConnection) connection).setSSLSocketFactory(credentials.socketFactory());
      String pair = credentials.user() + ":" + credentials.password();
      connection.setRequestProperty(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8)));
    }
    return connection;
  }
}
