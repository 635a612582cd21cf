package lamplighter.runner.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lamplighter.runner.tools.Tool;

/**
 * Makes one request for an endpoint, with its certificates. So TLS and every byte are in a process whose share of the machine can be set,
 * and not in the guard. Each redirect is judged here before it is followed: no login goes to another server, and only what a digest protects may leave TLS.
 *
 * @param work a folder for small files
 */
record Curl(Tool tool, SettingsFiles files, Path work) {
    static final Duration CONNECT_TIME = Duration.ofSeconds(20);

    static final int TIMED_OUT = 28;
    static final int TLS_FAILED = 35;
    static final int CANNOT_RESUME = 33;
    private static final int CANNOT_WRITE = 23;

    private static final int REDIRECTED = 47;
    private static final int MOST_REDIRECTS = 10;

    private static final Duration MOST_TIME = Duration.ofHours(1);

    /** Its options come on its input, where no other user sees a password. */
    private static final List<String> COMMAND = List.of("curl", "--disable", "--config", "-");

    /** The reply's head is on the standard output. */
    private static final String USUAL = """
            silent
            no-buffer
            globoff
            location
            max-redirs = 0
            connect-timeout = %d
            user-agent = lamplighter
            dump-header = "-"
            """.formatted(CONNECT_TIME.toSeconds());

    record Option(String name, String value) {
        static Option header(String name, String value) {
            return new Option("header", name + ": " + value);
        }

        private boolean isLogin() {
            return name.equals("data-raw") || value.startsWith("Authorization:");
        }

        /** A registry chooses some values, and must not add an option or a header by one. */
        private String line() throws IOException {
            if (value.chars().anyMatch(Character::isISOControl)) {
                throw new IOException("a token, a password or an address for its registry has a control character");
            }
            return value.isEmpty() ? name : name + " = \"" + value.replaceAll("[\\\\\"]", "\\\\$0") + "\"";
        }
    }

    /** @param hasDigest whether the caller checks the body against a digest that it already has */
    Reply request(Endpoint endpoint, String url, boolean hasDigest, List<Option> own, Path body, Tool.Watch watch)
            throws IOException {
        Address first = Address.of(url);
        Address to = first;
        for (int redirects = 0; redirects <= MOST_REDIRECTS; redirects++) {
            if (to.isOnLoopback() && !endpoint.isOnLoopback()) {
                throw new IOException("its registry sends the box to the box's own loopback");
            }
            if (!to.hasTls() && !to.isOnLoopback() && !hasDigest) {
                throw new IOException("its registry sends a tag's lookup or a login to an address without TLS");
            }
            boolean isHome = to.hasSameServerAs(first);
            Reply reply = requestOnce(
                    endpoint,
                    to,
                    own.stream().filter(option -> isHome || !option.isLogin()).toList(),
                    body,
                    watch);
            if (reply.exit() != REDIRECTED) {
                return isHome ? reply : reply.from(to);
            }
            to = Address.of(reply.redirect());
        }
        throw new IOException("its registry redirects more than " + MOST_REDIRECTS + " times");
    }

    private Reply requestOnce(Endpoint endpoint, Address to, List<Option> own, Path body, Tool.Watch watch)
            throws IOException {
        var options = new ArrayList<>(own);
        options.add(new Option("url", to.url()));
        options.add(new Option("output", body.toString()));
        options.add(new Option("write-out", Reply.WRITE_OUT));
        if (to.isOnLoopback()) {
            options.add(new Option("insecure", ""));
            options.add(new Option("noproxy", to.server().replaceFirst(":.*", "")));
        }
        options.addAll(certificates(endpoint.host()));
        var input = new StringBuilder(USUAL);
        for (Option option : options) {
            input.append(option.line()).append('\n');
        }
        String output = new String(tool.runWhateverItsStatus(COMMAND, input.toString(), MOST_TIME, watch), UTF_8);
        Reply reply = Reply.parse(output);
        if (reply.exit() == CANNOT_WRITE) {
            throw new FileSystemException(null, null, "curl could not write: no space left on device");
        }
        return reply;
    }

    private List<Option> certificates(String host) throws IOException {
        var options = new ArrayList<Option>();
        var authorities = new StringBuilder();
        for (Path authority : files.certificates(host, ".crt")) {
            authorities.append(Files.readString(authority)).append('\n');
        }
        if (!authorities.isEmpty()) {
            Path bundle = Files.writeString(Files.createTempFile(work, "", ".crt"), authorities);
            options.add(new Option("cacert", bundle.toString()));
            options.add(new Option("capath", files.etc().resolve("ssl/certs").toString()));
        }
        files.certificates(host, ".cert").stream().findFirst().ifPresent(own -> {
            // To curl, a colon in this one path begins a password.
            options.add(new Option("cert", own.toString().replace(":", "\\:")));
            options.add(new Option("key", own.toString().replaceFirst("cert$", "key")));
        });
        return options;
    }
}
