package lamplighter.drill.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The self-signed certificate of one fleet's store. Its key is RSA, like that of Amazon S3. */
record StoreCertificate(Path folder) {
    private static final String PASSWORD = "unused";

    Path file() {
        return folder.resolve("store.crt");
    }

    Path keyFile() {
        return folder.resolve("store.key");
    }

    void issue(InetAddress address) throws IOException {
        Path both = folder.resolve("store.p12");
        var command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool", "-genkeypair"));
        command.addAll(List.of("-alias", "store", "-keyalg", "RSA", "-keysize", "2048", "-startdate", "-1d"));
        command.addAll(List.of("-dname", "CN=store", "-ext", "san=ip:" + address.getHostAddress()));
        command.addAll(List.of("-keystore", both.toString(), "-storepass", PASSWORD, "-J-XX:TieredStopAtLevel=1"));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
        if (keytool.onExit().join().exitValue() != 0) {
            throw new DrillFailure("keytool made no certificate for the store: " + output);
        }
        try {
            var keys = KeyStore.getInstance(both.toFile(), PASSWORD.toCharArray());
            writePem(file(), "CERTIFICATE", keys.getCertificate("store").getEncoded());
            writePem(
                    keyFile(),
                    "PRIVATE KEY",
                    keys.getKey("store", PASSWORD.toCharArray()).getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot read " + both, e);
        }
        Files.delete(both);
    }

    private static void writePem(Path path, String kind, byte[] der) throws IOException {
        Files.writeString(
                path,
                "-----BEGIN %s-----%n%s%n-----END %1$s-----%n"
                        .formatted(kind, Base64.getMimeEncoder().encodeToString(der)));
    }
}
