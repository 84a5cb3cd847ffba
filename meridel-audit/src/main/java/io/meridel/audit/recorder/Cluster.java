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
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The servers of a cluster file, and the configuration of clients for them. */
final class Cluster {
  static final int TIMEOUT_SECONDS = 5;

  /** Longer than the 5 s after which a server refuses a session that it cannot resume. */
  static final int CONNACK_TIMEOUT_MILLIS = 7000;

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA)
          .build();

  private record Server(ServerName name, String client, String mqtt, String http) {}

  private record Credentials(
      String user, String password, TrustManagerFactory trust, SSLContext sslContext) {}

  private final List<Server> servers = new ArrayList<>();
  private final @Nullable Credentials credentials;
  private final HttpClient httpClient;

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
    httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(credentials == null ? SSLContext.getDefault() : credentials.sslContext())
            .build();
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
        requireText(json, "user", file), requireText(json, "password", file), trust, context);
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
    Socket socket =
        credentials == null
            ? new Socket()
            : credentials.sslContext().getSocketFactory().createSocket();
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

  JsonNode fetchStatus(int server) throws IOException, InterruptedException {
    URI uri =
        URI.create(
            (credentials == null ? "http://" : "https://")
                + servers.get(server).http()
                + "/status");
    HttpRequest.Builder request =
        HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(TIMEOUT_SECONDS));
    if (credentials != null) {
      String pair = credentials.user() + ":" + credentials.password();
      request.header(
          "Authorization",
          "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8)));
    }
    HttpResponse<String> response =
        httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException(uri + " returned status " + response.statusCode());
    }
    return MAPPER.readTree(response.body());
  }
}
