package lamplighter.e2e.stores;

import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import lamplighter.e2e.Launcher;
import lamplighter.e2e.tools.Tools;
import lamplighter.node.HostPort;
import lamplighter.node.Node;
import lamplighter.node.Role;
import lamplighter.protocol.kernel.bucket.PutResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.s3.BucketAdmin;
import lamplighter.s3.Dialect;
import lamplighter.s3.Location;
import lamplighter.s3.StoreConfig;

/** A store on loopback, with a bucket named {@code fleet} that takes writes. */
final class Server implements AutoCloseable {
    static final String BUCKET = "s3://fleet";
    /** In the one form that Garage accepts. */
    static final String KEY = "GK" + "1".repeat(24);

    static final String SECRET = "2222222222222222222222222222222222222222222222222222222222222222";

    /** @param variables what every client needs */
    private record Access(String scheme, String protocol, Map<String, String> variables) {}

    private final Access access;
    private final Path dir;
    private final int port;
    private final Process process;

    private Server(Path dir, int port, Map<String, String> variables, List<String> command) throws IOException {
        this(new Access("s3", "http", Map.of()), dir, port, variables, command);
    }

    private Server(Access access, Path dir, int port, Map<String, String> variables, List<String> command)
            throws IOException {
        this.access = access;
        this.dir = dir;
        this.port = port;
        var builder = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile());
        builder.environment().putAll(variables);
        process = builder.start();
    }

    static Server ours(Path dir) throws Exception {
        int port = freePorts(1).getFirst();
        var command = List.of(Tools.LAUNCHER.toString(), "store", "--listen", "127.0.0.1:" + port, "--data", "data");
        return new Server(dir, port, keys(KEY, SECRET), command).ready();
    }

    static Server minio(Path dir) throws Exception {
        int port = freePorts(1).getFirst();
        var variables = Map.of(
                "MINIO_ROOT_USER",
                KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off",
                "HOME",
                dir.toString());
        var command = List.of(Tools.find("minio"), "server", "data", "--address", "127.0.0.1:" + port);
        return new Server(dir, port, variables, command).ready();
    }

    /** It also has a user for each role in {@code deploy/policies}, for buckets whose names begin with {@code guarded}. */
    static Server seaweedFs(Path dir) throws Exception {
        var config = JsonNodeFactory.instance.objectNode();
        List.of("Admin", "Read", "Write", "List")
                .forEach(identity(config, KEY, SECRET).putArray("actions")::add);
        var iam = JsonNodeFactory.instance.objectNode();
        iam.putObject("policy").put("defaultEffect", "Deny");
        for (String role : List.of("box", "edge", "operator")) {
            String policy = Files.readString(Tools.CHECKOUT.resolve("deploy/policies/" + role + ".json"));
            // It takes a listing's prefix for part of the bucket's name.
            String document = policy.replace("YOUR-BUCKET", "guarded*");
            iam.withArrayProperty("policies")
                    .addObject()
                    .put("name", role)
                    .putRawValue("document", new RawValue(document));
            identity(config, role, role + "-secret").putArray("policyNames").add(role);
        }
        Files.writeString(dir.resolve("s3.json"), config.toString());
        Files.writeString(dir.resolve("iam.json"), iam.toString());
        List<String> command = new ArrayList<>(List.of(Tools.find("weed")));
        command.addAll(List.of("""
                server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=64
                -volume.max=50 -filer -filer.localSocket=f.sock -s3 -s3.localSocket=s.sock -s3.config=s3.json
                -s3.iam.config=iam.json -s3.port.iceberg=0""".split("\\s+", -1)));
        List<Integer> ports = freePorts(8);
        var next = ports.iterator();
        for (String part : List.of("s3", "master", "volume", "filer")) {
            command.add("-" + part + ".port=" + next.next());
            command.add("-" + part + ".port.grpc=" + next.next());
        }
        return new Server(dir, ports.getFirst(), Map.of(), command).ready();
    }

    private static ObjectNode identity(ObjectNode config, String key, String secret) {
        ObjectNode identity = config.withArrayProperty("identities").addObject().put("name", key);
        identity.putArray("credentials").addObject().put("accessKey", key).put("secretKey", secret);
        return identity;
    }

    static Server garage(Path dir) throws Exception {
        String garage = Tools.find("garage");
        List<Integer> ports = freePorts(2);
        Path config =
                Files.writeString(dir.resolve("garage.toml"), """
                metadata_dir = "%1$s/meta"
                data_dir = "%1$s/data"
                replication_factor = 1
                rpc_bind_addr = "127.0.0.1:%2$d"
                rpc_public_addr = "127.0.0.1:%2$d"
                rpc_secret = "%3$s"
                [s3_api]
                s3_region = "us-east-1"
                api_bind_addr = "127.0.0.1:%4$d"
                """.formatted(dir, ports.get(1), SECRET, ports.get(0)));
        var variables = Map.of("GARAGE_CONFIG_FILE", config.toString(), "RUST_LOG", "error");
        var server = new Server(dir, ports.get(0), variables, List.of(garage, "server"));
        server.until(() -> Tools.run(variables, garage, "status").exit() == 0);
        String node = Tools.run(variables, garage, "node", "id", "-q").orFail().split("@", 2)[0];
        for (String step : List.of(
                "layout assign -z z -c 1G " + node,
                "layout apply --version 1",
                "key import --yes -n test " + KEY + " " + SECRET,
                "key allow --create-bucket test")) {
            Tools.run(variables, (garage + "\n" + step.replace(' ', '\n')).split("\n", -1))
                    .orFail();
        }
        return server.ready();
    }

    /** @param authority if given, it speaks TLS with {@code keys.p12} from beside that certificate, and also takes tokens */
    static Server azurite(Path dir, Path authority) throws Exception {
        int port = freePorts(1).getFirst();
        List<String> command = new ArrayList<>(List.of(
                Tools.find("azurite-blob"),
                "--blobHost",
                "127.0.0.1",
                "--blobPort",
                "" + port,
                "--disableTelemetry",
                "--silent",
                "--inMemoryPersistence"));
        Map<String, String> variables = new HashMap<>(Map.of("AZURE_STORAGE_ACCOUNT", "dev"));
        if (authority != null) {
            command.addAll(List.of(
                    "--oauth",
                    "basic",
                    "--cert",
                    authority.resolveSibling("keys.p12").toString(),
                    "--pwd",
                    "password"));
            variables.put("AWS_CA_BUNDLE", authority.toString());
        }
        var access = new Access("az", authority == null ? "http" : "https", variables);
        return new Server(access, dir, port, Map.of("AZURITE_ACCOUNTS", "dev:" + SECRET), command).ready();
    }

    private static List<Integer> freePorts(int count) {
        return Stream.generate(() -> HostPort.parse(Launcher.freeAddress()).port())
                .limit(count)
                .toList();
    }

    static Map<String, String> keys(String key, String secret) {
        return Map.of("AWS_ACCESS_KEY_ID", key, "AWS_SECRET_ACCESS_KEY", secret, "AZURE_STORAGE_KEY", secret);
    }

    /** As {@code --bucket} names it here. */
    String url(String bucket) {
        return access.scheme() + "://" + bucket;
    }

    private Map<String, String> variablesWith(Map<String, String> keys) {
        Map<String, String> variables = new HashMap<>(access.variables());
        variables.putAll(keys);
        return variables;
    }

    String endpoint() {
        return access.protocol() + "://127.0.0.1:" + port;
    }

    /** Starts {@code lamplighter} processes that use a bucket here. */
    Launcher launcher(String bucket, Map<String, String> keys) {
        Map<String, String> variables = variablesWith(keys);
        variables.put("LAMPLIGHTER_BUCKET", bucket);
        variables.put("LAMPLIGHTER_ENDPOINT", endpoint());
        return new Launcher(dir, variables);
    }

    Launcher launcher(String bucket) {
        return launcher(bucket, keys(KEY, SECRET));
    }

    Node node(String bucket, Map<String, String> keys, Clock clock) {
        var config = StoreConfig.of(Location.parse(bucket), URI.create(endpoint()), Dialect.PLAIN, variablesWith(keys));
        return new Node(Role.CLI, "test", config, clock);
    }

    Node node(String bucket) {
        return node(bucket, keys(KEY, SECRET), Clock.systemUTC());
    }

    private Server ready() throws Exception {
        try (Node node = node(url("fleet"))) {
            until(() -> {
                try {
                    node.bucketAdmin().createIfMissing();
                    return true;
                } catch (BucketAdmin.Failed _) {
                    return false;
                }
            });
            // SeaweedFS answers for some seconds before it has volumes to write to.
            for (int i = 0; i < 3; i++) {
                until(() -> {
                    var write = new Write("ready/" + node.context().uniqueId(), null, new byte[1 << 20]);
                    return StoreContract.startPut(node, write).join() instanceof PutResult.Applied;
                });
            }
        }
        return this;
    }

    private void until(Callable<Boolean> condition) throws Exception {
        long deadline = System.nanoTime() + Duration.ofMinutes(3).toNanos();
        while (!condition.call()) {
            if (!process.isAlive() || System.nanoTime() > deadline) {
                close();
                fail("the server did not come up:\n" + Files.readString(dir.resolve("log")));
            }
            Thread.sleep(200);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
