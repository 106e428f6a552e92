import java.io.FileInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Takes CA_FILE, BASE_URL and BODY_FILE. Prints the version and status of a probe and of an upload. */
public class SendRequests {
    public static void main(String[] arguments) throws Exception {
        var authorities = KeyStore.getInstance("PKCS12");
        authorities.load(null, null);
        try (var file = new FileInputStream(arguments[0])) {
            authorities.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(file));
        }
        var trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(authorities);
        var context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);

        var probe = HttpRequest.newBuilder(URI.create(arguments[1] + "/livez"));
        var upload = HttpRequest.newBuilder(URI.create(arguments[1] + "/v1/files/a"))
                .PUT(HttpRequest.BodyPublishers.ofFile(Path.of(arguments[2])));
        for (var request : new HttpRequest.Builder[] {probe, upload}) {
            var client = HttpClient.newBuilder().sslContext(context).build();
            var response = client.send(request.build(), HttpResponse.BodyHandlers.discarding());
            System.out.println(response.version() + " " + response.statusCode());
        }
    }
}
