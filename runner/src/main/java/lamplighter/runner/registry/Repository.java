package lamplighter.runner.registry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lamplighter.runner.registry.Curl.Option;
import lamplighter.runner.tools.Tool;
import org.jspecify.annotations.Nullable;

/**
 * Gets the parts of one image, from its mirrors or else its registry. The caller checks their digests. Every call blocks, and several may run at once.
 *
 * <p>A request is made again if its connection was cut, or if the registry asks for time. After any other failure, or wrong bytes, the next endpoint is
 * asked. That of the last is final, so that the app can be tried on a box that has its image.
 */
public final class Repository {
    private static final String MANIFEST_TYPES = String.join(
            ", ",
            "application/vnd.oci.image.index.v1+json",
            "application/vnd.oci.image.manifest.v1+json",
            "application/vnd.docker.distribution.manifest.list.v2+json",
            "application/vnd.docker.distribution.manifest.v2+json");

    private static final int UNAUTHORIZED = 401;
    private static final int NOTHING_LEFT = 416;
    private static final int TOO_MANY_REQUESTS = 429;
    private static final Duration LEAST_RATION_PAUSE = Duration.ofSeconds(1);

    private static final Duration TO_HASH = Duration.ofMinutes(10);

    private final Registries known;
    private final String name;
    private final Curl curl;
    private final Duration patience;
    private final RegistriesConf conf;
    private final Logins logins;

    /** It is asked first, so a mirror that is down costs one try for the whole image. */
    private volatile @Nullable Endpoint lastGood;

    /** The registry is worth another try, after so long. */
    private static final class Later extends IOException {
        private static final long serialVersionUID = 1;

        final Duration pause;

        Later(@Nullable String why, Duration pause) {
            super(why);
            this.pause = pause;
        }
    }

    Repository(Registries known, String name, Curl curl, Duration patience) throws IOException {
        this.known = known;
        this.name = name;
        this.curl = curl;
        this.patience = patience;
        conf = new RegistriesConf(known.files);
        logins = new Logins(new Credentials(known.files, conf.helpers(), curl.tool()), curl);
    }

    /** @param reference a tag, or {@code sha256:DIGEST} */
    public void manifest(String reference, Path file, Tool.Watch watch) throws IOException {
        List<Endpoint> endpoints = conf.endpoints(name, reference.contains(":"));
        get(endpoints, "manifests/" + reference, Transfer.ofDocument(file, patience), watch);
    }

    /** Goes on from what the file has, and leaves what has come if it fails. */
    public void blob(String digest, long size, Path file, Tool.Watch watch) throws IOException {
        if (Files.notExists(file) || Files.size(file) < size) {
            get(conf.endpoints(name, true), "blobs/sha256:" + digest, Transfer.ofBlob(file, size, patience), watch);
        }
    }

    /** Whether it says that it has the blob. False after a refusal, which may also mean that it takes no such question. */
    public boolean has(String digest, Tool.Watch watch) throws IOException {
        Path head = Files.createTempFile(curl.work(), "", ".head");
        try {
            get(conf.endpoints(name, true), "blobs/sha256:" + digest, Transfer.ofHead(head, patience), watch);
            return true;
        } catch (Refusal _) {
            return false;
        }
    }

    /**
     * Fails unless the machine's policy on signatures allows the reference to run that manifest, which has those layers.
     *
     * @param version {@code :TAG} or {@code @sha256:DIGEST}, as the reference has it
     * @param pinned the digest that the reference stands for: the manifest's own, or that of an index which lists it
     */
    public void checkPolicy(String version, String pinned, String digest, List<String> layers, Tool.Watch outer)
            throws IOException {
        Requirements requirements = Requirements.of(known.files, name, version, List.of(pinned, digest));
        if (requirements.acceptAnything()) {
            return;
        }
        var policy = new SignaturePolicy(requirements, name, digest, layers, conf.helpers());
        var watch = new CallersWatch(outer);
        List<Endpoint> left = conf.endpoints(name, true);
        IOException refusal = null;
        while (true) {
            Endpoint endpoint;
            try {
                endpoint = firstThatAnswers(left, digest, watch);
            } catch (IOException e) {
                watch.throwUnlessOfEndpoint(e);
                throw requireNonNullElse(refusal, e);
            }
            try {
                policy.checkAt(endpoint, curl.tool(), curl.work(), watch);
                return;
            } catch (IOException e) {
                watch.throwUnlessOfEndpoint(e);
                refusal = e;
            }
            // A mirror may lack the signatures, so the endpoints after it are still asked.
            left = left.subList(left.indexOf(endpoint) + 1, left.size());
            if (left.isEmpty()) {
                throw refusal;
            }
        }
    }

    /** The manifest may have come with an earlier lookup, so it may be that no endpoint has been asked yet. */
    private Endpoint firstThatAnswers(List<Endpoint> endpoints, String digest, Tool.Watch watch) throws IOException {
        Endpoint good = lastGood;
        if (good != null && endpoints.contains(good)) {
            return good;
        }
        if (good == null && endpoints.size() == 1) {
            return endpoints.getFirst();
        }
        Path file = Files.createTempFile(curl.work(), "", ".json");
        return get(endpoints, "manifests/sha256:" + digest, Transfer.ofDocument(file, patience), watch);
    }

    /** Returns the endpoint that answered. */
    private Endpoint get(List<Endpoint> endpoints, String path, Transfer transfer, Tool.Watch outer)
            throws IOException {
        var watch = new CallersWatch(outer);
        var left = new ArrayList<>(endpoints);
        Set<String> silent = Set.copyOf(known.silent.keySet());
        Endpoint good = lastGood;
        left.sort(Comparator.comparing((Endpoint endpoint) -> !endpoint.equals(good))
                .thenComparing(endpoint -> silent.contains(endpoint.host())));
        // Once bytes from several endpoints have proved wrong, each is judged by its own.
        boolean mayMix = true;
        Endpoint last = null;
        for (boolean isFirstRound = true; ; isFirstRound = false) {
            Later soonest = null;
            for (Endpoint endpoint : List.copyOf(left)) {
                transfer.hasOthersToAsk = isFirstRound && !endpoint.equals(left.getLast());
                if (!mayMix && !endpoint.equals(last)) {
                    Files.deleteIfExists(transfer.file);
                }
                last = endpoint;
                try {
                    boolean mayBeMixed =
                            mayMix && transfer.resumes && transfer.file.toFile().length() > 0;
                    getFrom(endpoint, path, transfer, watch);
                    if (endpoints.size() > 1 && (left.size() > 1 || mayBeMixed) && !isAsAsked(path, transfer, watch)) {
                        Files.deleteIfExists(transfer.file);
                        mayMix &= !mayBeMixed;
                        throw mayBeMixed
                                ? new Later("its registry sends wrong bytes", Duration.ZERO)
                                : new IOException("its mirror sends wrong bytes");
                    }
                    lastGood = endpoint;
                    known.silent.remove(endpoint.host());
                    return endpoint;
                } catch (Transfer.Slow _) {
                    known.silent.put(endpoint.host(), true);
                    soonest = new Later("its mirror is slow", Duration.ZERO);
                } catch (Later later) {
                    soonest = soonest == null || later.pause.compareTo(soonest.pause) < 0 ? later : soonest;
                } catch (IOException failure) {
                    watch.throwUnlessOfEndpoint(failure);
                    if (failure instanceof Unresponsive) {
                        known.silent.put(endpoint.host(), true);
                    }
                    left.remove(endpoint);
                    if (left.isEmpty()) {
                        throw failure;
                    }
                }
            }
            if (soonest != null) {
                if (soonest.pause.compareTo(transfer.patienceLeft()) >= 0) {
                    throw new Unresponsive(String.valueOf(soonest.getMessage()));
                }
                watch.checkFor(soonest.pause);
                transfer.spend(soonest.pause);
            }
        }
    }

    /** A mirror may answer 200 with a page of its own, or from a damaged copy. */
    private boolean isAsAsked(String path, Transfer transfer, Tool.Watch watch) throws IOException {
        int digestAt = path.indexOf("sha256:");
        if (!transfer.wantsBody) {
            return true;
        } else if (Files.notExists(transfer.file)) {
            return false;
        } else if (digestAt < 0) {
            return Files.size(transfer.file) > Refusal.MOST_JSON_BYTES
                    || Refusal.smallJson(transfer.file).has("schemaVersion");
        }
        byte[] said = curl.tool()
                .run(List.of("openssl", "dgst", "-sha256", "-r", transfer.file.toString()), "", TO_HASH, watch);
        return new String(said, ISO_8859_1).contains(path.substring(digestAt + "sha256:".length()) + " ");
    }

    private void getFrom(Endpoint endpoint, String path, Transfer transfer, Tool.Watch watch) throws IOException {
        var ration = new Registries.Ration(endpoint, path.startsWith("blobs/"));
        Long until = known.rationedUntil.get(ration);
        if (until != null && until - System.nanoTime() > 0) {
            throw rationed(Duration.ofNanos(until - System.nanoTime()));
        }
        try {
            Reply reply = requestLoggedIn(endpoint, path, transfer, watch);
            transfer.measure();
            if (!reply.isWhole() && reply.status() != NOTHING_LEFT) {
                throw new Refusal("its registry", reply, transfer.file);
            }
        } catch (Transfer.Stalled _) {
            transfer.spend(Transfer.STALL);
            throw new Later("its registry keeps falling silent", Duration.ZERO);
        } catch (Refusal refusal) {
            Reply reply = refusal.reply;
            Optional<Duration> asked = reply.status() >= 500 || reply.status() == TOO_MANY_REQUESTS
                    ? reply.retryAfter()
                    : Optional.empty();
            if (asked.isPresent() || reply.status() == TOO_MANY_REQUESTS) {
                Duration pause = Comparators.max(asked.orElse(transfer.nextPause()), LEAST_RATION_PAUSE);
                known.rationedUntil.put(
                        ration,
                        System.nanoTime()
                                + Comparators.min(pause, Registries.MEMORY).toNanos());
                throw rationed(pause);
            }
            if (reply.exit() == Curl.TIMED_OUT) {
                if (!transfer.hasGrown()) {
                    throw Unresponsive.silentFor(Curl.CONNECT_TIME);
                }
                transfer.spend(Curl.CONNECT_TIME);
            }
            boolean wasCut = reply.status() / 100 == 2
                    || (transfer.hasGrown() && (reply.status() == 0 || reply.status() >= 500));
            throw wasCut ? new Later(refusal.getMessage(), transfer.nextPause()) : refusal;
        }
    }

    private static Later rationed(Duration pause) {
        return new Later(
                "its registry has had too many requests, and wants none for " + Math.ceilDiv(pause.toMillis(), 1000)
                        + " s",
                pause);
    }

    private Reply requestLoggedIn(Endpoint endpoint, String path, Transfer transfer, Tool.Watch watch)
            throws IOException {
        String remembered = known.logins.get(endpoint);
        Reply reply = request(endpoint, path, remembered, transfer, watch);
        if (remembered != null && refusesLogin(reply)) {
            known.logins.remove(endpoint, remembered);
            if (reply.status() != UNAUTHORIZED) { // Only a request with no login is sure to be told how to log in.
                reply = request(endpoint, path, null, transfer, watch);
            }
        }
        if (reply.status() == UNAUTHORIZED && reply.stranger() == null) {
            String login =
                    logins.answer(endpoint, reply.challenge(), patience, watch).orElse(null);
            if (login != null) {
                known.logins.put(endpoint, login);
                reply = request(endpoint, path, login, transfer, watch);
            }
        }
        Address stranger = reply.stranger();
        if (reply.status() == UNAUTHORIZED && stranger != null && (stranger.hasTls() || stranger.isOnLoopback())) {
            Optional<String> token = logins.answerStranger(endpoint, reply.challenge(), patience, watch);
            if (token.isPresent()) {
                return requestAt(endpoint, stranger.url(), path, token.get(), transfer, watch);
            }
        }
        return reply;
    }

    /** Registries answer an outdated login with 400, 401, 403 or 404. */
    private static boolean refusesLogin(Reply reply) {
        return reply.stranger() == null
                && reply.status() / 100 == 4
                && reply.status() != NOTHING_LEFT
                && reply.status() != TOO_MANY_REQUESTS;
    }

    private Reply request(Endpoint endpoint, String path, @Nullable String login, Transfer transfer, Tool.Watch watch)
            throws IOException {
        boolean hasTls = !known.plain.containsKey(endpoint.host());
        Reply reply = requestAt(endpoint, endpoint.url(hasTls, path), path, login, transfer, watch);
        if (reply.exit() == Curl.TLS_FAILED && hasTls && endpoint.isOnLoopback() && reply.stranger() == null) {
            known.plain.put(endpoint.host(), true);
            return request(endpoint, path, login, transfer, watch);
        }
        return reply;
    }

    private Reply requestAt(
            Endpoint endpoint, String url, String path, @Nullable String login, Transfer transfer, Tool.Watch watch)
            throws IOException {
        var options = new ArrayList<Option>();
        if (transfer.resumes) {
            options.add(new Option("continue-at", "-"));
            options.add(new Option("fail", "")); // Or the words of an error would join the file.
        } else {
            Files.deleteIfExists(transfer.file);
            options.add(transfer.wantsBody ? Option.header("Accept", MANIFEST_TYPES) : new Option("head", ""));
        }
        if (login != null) {
            options.add(Option.header("Authorization", login));
        }
        boolean hasDigest = path.contains("/sha256:");
        Reply reply = curl.request(endpoint, url, hasDigest, options, transfer.file, transfer.watch(watch));
        if (reply.exit() == Curl.CANNOT_RESUME && Files.deleteIfExists(transfer.file)) {
            return requestAt(endpoint, url, path, login, transfer, watch);
        }
        return reply;
    }
}
