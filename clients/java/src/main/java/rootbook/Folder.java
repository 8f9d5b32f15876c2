package rootbook;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLParameters;

/** The exchange's part of a cluster folder. Nodes move and keys change, so it is read for each call. */
final class Folder {
  record Node(String name, URI address, HttpClient client) {}

  /** {@code ownKey} is in hex. */
  record Contents(List<String> files, Roster roster, String ownKey, List<Node> nodes) {}

  private final Path path;
  private Contents known;

  Folder(Path path) {
    this.path = path;
  }

  /** Any change gives new connections, so that none outlasts its key. */
  synchronized Contents read() throws IOException {
    String roster = text("roster.toml");
    String addresses;
    try {
      addresses = text("addresses.toml");
    } catch (NoSuchFileException usual) {
      addresses = "";
    }
    List<String> files = List.of(roster, addresses, text("ca.pem"), text("cert.pem"), text("key.pem"));
    if (known == null || !known.files.equals(files)) {
      known = load(files, Roster.parse(roster, addresses));
    }
    return known;
  }

  private String text(String name) throws IOException {
    return new String(Files.readAllBytes(path.resolve(name)), UTF_8);
  }

  private Contents load(List<String> files, Roster roster) throws IOException {
    var tls =
        new Tls(
            Pem.certificates(path.resolve("ca.pem")),
            Pem.certificates(path.resolve("cert.pem")),
            Pem.key(path.resolve("key.pem")));
    var nodes = new ArrayList<Node>();
    for (Roster.Member member : roster.members()) {
      if (member.role().equals("ledger")) {
        nodes.add(node(member, tls));
      }
    }
    if (nodes.isEmpty()) {
      throw new IOException(path.resolve("roster.toml") + " lists no ledger node");
    }
    return new Contents(files, roster, Pem.keyOf(tls.chain().get(0)), nodes);
  }

  private static Node node(Roster.Member member, Tls tls) throws IOException {
    try {
      HttpClient client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .connectTimeout(Duration.ofSeconds(10))
              .sslContext(tls.towards(member))
              .sslParameters(new SSLParameters(null, new String[] {"TLSv1.3"}))
              .build();
      return new Node(member.name(), new URI("https://" + member.address()).parseServerAuthority(), client);
    } catch (GeneralSecurityException | URISyntaxException cause) {
      throw new IOException("cannot call " + member.name() + ": " + cause.getMessage(), cause);
    }
  }
}
