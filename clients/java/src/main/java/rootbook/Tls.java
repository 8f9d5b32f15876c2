package rootbook;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** The exchange's side of mutual TLS. */
record Tls(List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key) {
  /** Members may share a host, and a certificate never expires, so the roster's key decides. */
  SSLContext towards(Roster.Member node) throws GeneralSecurityException {
    return context(new Only(this, node.name(), node.keys()::contains));
  }

  /** Only for what is signed, since this believes a retired key too. */
  SSLContext towardsAnyServer() throws GeneralSecurityException {
    return context(new Only(this, "a server", key -> true));
  }

  private SSLContext context(Only believed) throws GeneralSecurityException {
    var context = SSLContext.getInstance("TLSv1.3");
    context.init(new KeyManager[] {new Own(this)}, new TrustManager[] {believed}, null);
    return context;
  }

  private static final class Only extends X509ExtendedTrustManager {
    private final Tls tls;
    private final String name;
    private final Predicate<String> isListed;

    Only(Tls tls, String name, Predicate<String> isListed) {
      this.tls = tls;
      this.name = name;
      this.isListed = isListed;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
      if (!isListed.test(Pem.keyOf(chain[0]))) {
        throw new CertificateException("the roster does not list this key for " + name);
      }
      if (tls.authorities.stream().noneMatch(authority -> hasSigned(authority, chain[0]))) {
        throw new CertificateException("ca.pem has not signed the certificate of " + name);
      }
    }

    private static boolean hasSigned(X509Certificate authority, X509Certificate certificate) {
      try {
        certificate.verify(authority.getPublicKey());
        return true;
      } catch (GeneralSecurityException another) {
        return false;
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
      throw new CertificateException("this is no server");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return tls.authorities.toArray(X509Certificate[]::new);
    }
  }

  /** It shows its one certificate whichever authorities the node names, as they change in turn. */
  private static final class Own extends X509ExtendedKeyManager {
    private static final String ALIAS = "exchange";

    private final Tls tls;

    Own(Tls tls) {
      this.tls = tls;
    }

    @Override
    public String chooseEngineClientAlias(String[] types, Principal[] issuers, SSLEngine engine) {
      return ALIAS;
    }

    @Override
    public String chooseClientAlias(String[] types, Principal[] issuers, Socket socket) {
      return ALIAS;
    }

    @Override
    public String[] getClientAliases(String type, Principal[] issuers) {
      return new String[] {ALIAS};
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
      return tls.chain.toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
      return tls.key;
    }

    @Override
    public String chooseServerAlias(String type, Principal[] issuers, Socket socket) {
      return null;
    }

    @Override
    public String[] getServerAliases(String type, Principal[] issuers) {
      return null;
    }
  }
}
