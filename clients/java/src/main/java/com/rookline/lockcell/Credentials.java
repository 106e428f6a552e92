package com.rookline.lockcell;

import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManagerFactory;

/**
 * The PEM files of a client. They are read again before each new connection, so a rotation needs no restart.
 *
 * <p>If a file is then unreadable, or the certificate does not match the key, the previous contents stay in use.
 */
public final class Credentials {
  private static final Pattern KEY_PATTERN = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");
  private static final Map<String, String> SIGNATURE_ALGORITHMS =
      Map.of("EC", "SHA256withECDSA", "RSA", "SHA256withRSA", "EdDSA", "EdDSA");

  private final List<Path> paths;
  private List<String> contents;
  private SSLContext context;

  /** The context for a new connection. {@code reloadError} is null unless it has the previous contents. */
  record Loaded(SSLContext context, String reloadError) {
    /** {@code isRedundant} says that the cell serves the client on another connection, so a busy primary may refuse. */
    SslHandler createHandler(String host, int port, boolean isRedundant) {
      SSLEngine engine = context.createSSLEngine(host, port);
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      parameters.setProtocols(new String[] {"TLSv1.3"});
      parameters.setApplicationProtocols(isRedundant ? new String[] {"h2", "lockcell-redundant"} : new String[] {"h2"});
      engine.setSSLParameters(parameters);
      SslHandler handler = new SslHandler(engine);
      handler.setHandshakeTimeoutMillis(0); // The dial has a timeout.
      return handler;
    }
  }

  /**
   * Reads the files that {@code lockcell cert issue} writes. The key must have the unencrypted PKCS #8 form.
   *
   * @throws IOException if a file is unreadable or invalid
   */
  public Credentials(Path caFile, Path certificateFile, Path keyFile) throws IOException {
    paths = Stream.of(caFile, certificateFile, keyFile).map(Path::toAbsolutePath).toList();
    load();
  }

  synchronized Loaded reload() {
    try {
      load();
      return new Loaded(context, null);
    } catch (IOException error) {
      Loop.LOGGER.log(System.Logger.Level.WARNING, "TLS files rejected: {0}", error);
      return new Loaded(context, error.toString());
    }
  }

  private void load() throws IOException {
    List<String> current = new ArrayList<>();
    for (Path path : paths) {
      current.add(Files.readString(path, StandardCharsets.ISO_8859_1));
    }
    if (current.equals(contents)) {
      return;
    }
    try {
      context = createContext(current.get(0), current.get(1), current.get(2));
    } catch (GeneralSecurityException | IllegalArgumentException error) {
      throw new IOException("invalid TLS files " + paths + ": " + error.getMessage(), error);
    }
    contents = current;
  }

  private static SSLContext createContext(String caPem, String certificatePem, String keyPem)
      throws GeneralSecurityException, IOException {
    KeyStore authorities = createKeyStore();
    for (X509Certificate authority : parseCertificates(caPem)) {
      authorities.setCertificateEntry("ca-" + authorities.size(), authority);
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);

    X509Certificate[] chain = parseCertificates(certificatePem);
    KeyStore identity = createKeyStore();
    identity.setKeyEntry("client", parseKey(keyPem, chain[0]), new char[0], chain);
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(identity, new char[0]);

    SSLContext created = SSLContext.getInstance("TLS");
    created.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return created;
  }

  /** The store stays in memory, so PKCS #12 would only add the time of its key derivation. */
  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static X509Certificate[] parseCertificates(String pem) throws CertificateException {
    String blocks = pem.substring(Math.max(pem.indexOf("-----BEGIN"), 0)); // A byte order mark may precede them.
    X509Certificate[] certificates = CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(blocks.getBytes(StandardCharsets.ISO_8859_1)))
        .toArray(X509Certificate[]::new);
    if (certificates.length == 0) {
      throw new CertificateException("a file has no certificate");
    }
    return certificates;
  }

  /** Signs a message with the key, because the JDK would accept the key of another certificate. */
  private static PrivateKey parseKey(String pem, X509Certificate certificate) throws GeneralSecurityException {
    Matcher block = KEY_PATTERN.matcher(pem);
    if (!block.find()) {
      throw new GeneralSecurityException("the key has no block PRIVATE KEY; use 'openssl pkcs8 -topk8 -nocrypt'");
    }
    String algorithm = certificate.getPublicKey().getAlgorithm();
    PrivateKey key = KeyFactory.getInstance(algorithm)
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
    Signature signature = Signature.getInstance(SIGNATURE_ALGORITHMS.getOrDefault(algorithm, algorithm));
    signature.initSign(key);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("the certificate does not match the key");
    }
    return key;
  }
}
