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
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** The exchange's part of a cluster folder. Nodes move and keys change, so it is read for each call. */
final class Folder {
  record Node(String name, URI address, HttpClient client) {}

  record Texts(String roster, String addresses, String authorities, String certificate, String key) {}

  /**
   * @param rosterText the file's, or a later one that was learned
   * @param anyServer a client for fetching rosters, which does not hold a server to its key
   */
  record Contents(Texts files, String rosterText, Roster roster, Tls tls, List<Node> nodes, HttpClient anyServer) {
    /** In hex. */
    String ownKey() {
      return Pem.keyOf(tls.chain().get(0));
    }
  }

  private final Path path;
  private Contents known;

  Folder(Path path) {
    this.path = path;
  }

  /** Any change gives new connections, so that none outlasts its key. */
  synchronized Contents read() throws IOException {
    String addresses;
    try {
      addresses = text("addresses.toml");
    } catch (NoSuchFileException usual) {
      addresses = "";
    }
    var files = new Texts(text("roster.toml"), addresses, text("ca.pem"), text("cert.pem"), text("key.pem"));
    if (known == null || !known.files.equals(files)) {
      boolean keepsRoster =
          known != null && known.files.roster.equals(files.roster) && known.files.authorities.equals(files.authorities);
      known = load(files, keepsRoster ? known.rosterText : files.roster);
    }
    return known;
  }

  /** Takes up a later roster, if the authority has signed it, until the roster's or the authority's file changes. */
  synchronized void learn(String offered) throws IOException {
    Contents now = read();
    if (now.roster.givesWayTo(offered, now.tls.authorities())) {
      known = load(now.files, offered);
    }
  }

  private String text(String name) throws IOException {
    return new String(Files.readAllBytes(path.resolve(name)), UTF_8);
  }

  private Contents load(Texts files, String rosterText) throws IOException {
    Roster roster = Roster.parse(rosterText, files.addresses);
    var tls =
        new Tls(
            Pem.certificates(path.resolve("ca.pem")),
            Pem.certificates(path.resolve("cert.pem")),
            Pem.key(path.resolve("key.pem")));
    try {
      var nodes = new ArrayList<Node>();
      for (Roster.Member member : roster.members()) {
        if (member.role().equals("ledger")) {
          nodes.add(new Node(member.name(), address(member), client(tls.towards(member))));
        }
      }
      if (nodes.isEmpty()) {
        throw new IOException(path.resolve("roster.toml") + " lists no ledger node");
      }
      return new Contents(files, rosterText, roster, tls, nodes, client(tls.towardsAnyServer()));
    } catch (GeneralSecurityException cause) {
      throw new IOException("cannot set up TLS: " + cause.getMessage(), cause);
    }
  }

  private static URI address(Roster.Member member) throws IOException {
    try {
      return new URI("https://" + member.address()).parseServerAuthority();
    } catch (URISyntaxException cause) {
      throw new IOException("cannot call " + member.name() + ": " + cause.getMessage(), cause);
    }
  }

  private static HttpClient client(SSLContext context) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY)
        .connectTimeout(Duration.ofSeconds(10))
        .sslContext(context)
        .sslParameters(new SSLParameters(null, new String[] {"TLSv1.3"}))
        .build();
  }
}
