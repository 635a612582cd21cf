package lamplighter.node.doctor;

import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import lamplighter.node.Node;
import lamplighter.protocol.kernel.Context;
import lamplighter.protocol.kernel.Quantities;
import lamplighter.protocol.kernel.bucket.ETag;
import lamplighter.protocol.kernel.bucket.GetResult;
import lamplighter.protocol.kernel.bucket.ListResult;
import lamplighter.protocol.kernel.bucket.Write;
import lamplighter.protocol.kernel.time.StoreTime;
import lamplighter.s3.BucketAdmin;
import lamplighter.s3.Retention;

/**
 * Tests that a store provides what the protocol assumes of it (rule 1). It touches only keys of its own under
 * {@code doctor/}, so it is safe beside a running fleet and beside another doctor.
 */
public final class Doctor {
    static final String PREFIX = "doctor/";

    /** Every key that a doctor writes. Anything else under the prefix may be another cluster's. */
    private static final Pattern DOCTORS_KEY = Pattern.compile(PREFIX + "[0-9a-f]{16}/"
            + "(access|create|swap|missing|reading|clock|listing/(kept|deleted)|race/[0-9]+-[0-9]+-(create|swap))");

    /** Signatures stop working at 15 minutes. */
    private static final Duration WORRYING_SKEW = Duration.ofMinutes(12);

    private static final Duration ABANDONED = Duration.ofHours(1);

    private final Context context;
    private final Supplier<Retention> retention;
    private final BooleanSupplier isMinio;
    private final BooleanSupplier isIdentified;
    private final Clock wallClock;
    private final Probe probe;
    private final String own;

    public Doctor(Node node, Clock wallClock) {
        this(
                node.wholeBucket(),
                node.bucketAdmin()::retention,
                node.bucketAdmin()::isMinio,
                node.bucketAdmin()::isIdentified,
                wallClock);
    }

    Doctor(
            Context context,
            Supplier<Retention> retention,
            BooleanSupplier isMinio,
            BooleanSupplier isIdentified,
            Clock wallClock) {
        this.isIdentified = isIdentified;
        this.isMinio = isMinio;
        this.retention = retention;
        this.context = context;
        this.wallClock = wallClock;
        probe = new Probe(context);
        own = PREFIX + context.uniqueId() + "/";
    }

    public static boolean passed(List<Finding> findings) {
        return findings.stream().noneMatch(finding -> finding.verdict() == Finding.Verdict.FAILED);
    }

    /** Blocks, so it is not for the protocol thread. */
    public List<Finding> examine() {
        List<Finding> findings = new ArrayList<>();
        findings.add(check("access", this::access));
        if (passed(findings)) {
            findings.add(check("create", this::create));
            findings.add(check("swap", this::swap));
            findings.add(check("missing key", this::missingKey));
            findings.add(check("server", this::server));
            findings.add(check("reading", this::reading));
            findings.add(check("listing", this::listing));
            findings.add(check("clock", this::clock));
            findings.add(check("lifecycle", this::lifecycle));
            findings.add(check("race", new Race(probe, own + "race/")::run));
            sweep();
        }
        return findings;
    }

    private static Finding check(String name, Supplier<Finding> check) {
        try {
            return check.get();
        } catch (Unfit e) {
            return Finding.failed(name, String.valueOf(e.getMessage()));
        }
    }

    private Finding access() {
        String key = own + "access";
        probe.reach(own);
        probe.create(key);
        probe.readBack(key);
        probe.delete(key);
        if (probe.read(key).isPresent()) {
            throw new Unfit("a read finds an object that was just deleted");
        }
        return Finding.ok("access", "these credentials can list, write, read and delete");
    }

    private Finding create() {
        String key = own + "create";
        probe.create(key);
        if (probe.put(probe.write(key, null)).isPresent()) {
            throw new Unfit("the store ignores If-None-Match: a create replaced an existing object");
        }
        return Finding.ok("create", "a create over an existing object is refused");
    }

    private Finding swap() {
        String key = own + "swap";
        ETag first = probe.create(key);
        ETag second = probe.put(probe.write(key, first))
                .orElseThrow(
                        () -> new Unfit(
                                "If-Match with the current tag is refused; on Ceph, try --bare-etags, and turn versioning off"));
        if (second.equals(first)) {
            throw new Unfit("an object keeps its tag when its content changes");
        }
        if (probe.put(probe.write(key, first)).isPresent()) {
            throw new Unfit("the store ignores If-Match: a write with a stale tag was applied");
        }
        return Finding.ok("swap", "a write with the current tag is applied, and one with a stale tag is refused");
    }

    private Finding missingKey() {
        String key = own + "missing";
        ETag tag = probe.create(key);
        probe.delete(key);
        if (probe.put(probe.write(key, tag)).isEmpty()) {
            return Finding.ok("missing key", "If-Match on a missing key is refused");
        }
        return Finding.failed("missing key", StoreCheck.OBJECTION);
    }

    private Finding server() {
        if (isMinio.getAsBoolean()) {
            return Finding.failed("server", StoreCheck.MINIO);
        }
        return isIdentified.getAsBoolean()
                ? Finding.ok("server", "it is not a store that is known to be unsafe")
                : Finding.warning(
                        "server",
                        "its replies do not say which store it is. Make sure that it is not MinIO, which passes these tests and can lose commits");
    }

    private Finding reading() {
        String key = own + "reading";
        ETag old = probe.create(key);
        Write write = probe.write(key, old);
        ETag tag = probe.put(write).orElseThrow(() -> new Unfit("an object cannot be replaced"));
        if (!(probe.get(key, old) instanceof GetResult.Found found) || !Arrays.equals(found.body(), write.body())) {
            throw new Unfit("a read after a write gives the old object; the store is not strongly consistent");
        }
        if (!found.tag().equals(tag)) {
            throw new Unfit("a read and a write give different tags for the same object");
        }
        return probe.get(key, tag) instanceof GetResult.Unchanged
                ? Finding.ok("reading", "a read sees the last write, and skips an unchanged object")
                : Finding.warning("reading", "the store never answers 304, so every poll downloads its object");
    }

    private Finding listing() {
        String prefix = own + "listing/";
        probe.put(probe.write(prefix + "kept", probe.create(prefix + "kept")));
        probe.create(prefix + "deleted");
        probe.delete(prefix + "deleted");
        List<ListResult.Entry> entries = probe.list(prefix);
        if (!entries.stream().map(ListResult.Entry::key).toList().equals(List.of(prefix + "kept"))) {
            throw new Unfit("a listing does not show the writes and deletes made before it");
        }
        ListResult.Entry entry = entries.getFirst();
        GetResult.Found found = probe.readBack(entry.key());
        if (!entry.tag().equals(found.tag())
                || entry.size() != found.body().length
                || entry.modified().since(found.modified()).abs().compareTo(StoreTime.GRAIN) > 0) {
            throw new Unfit("a listing and a read disagree about an object's tag, size or time");
        }
        return Finding.ok("listing", "it is up to date, and its tags, sizes and times agree with reads");
    }

    private Finding clock() {
        String key = own + "clock";
        var began = context.now();
        probe.create(key);
        GetResult.Found found = probe.readBack(key);
        Duration age = found.now().since(found.modified());
        if (age.compareTo(StoreTime.WOBBLE.negated()) < 0
                || age.compareTo(context.now().since(began).plus(StoreTime.WOBBLE)) > 0) {
            throw new Unfit("a new object is " + Quantities.format(age)
                    + " old by the store's Date; the store's clocks disagree");
        }
        long skew = new StoreTime(wallClock.millis()).since(found.now()).toSeconds();
        String own = Math.abs(skew) <= StoreTime.WOBBLE.toSeconds()
                ? "agrees with it"
                : "is " + Math.abs(skew) + "s " + (skew > 0 ? "ahead" : "behind");
        return Math.abs(skew) > WORRYING_SKEW.toSeconds()
                ? Finding.warning("clock", "this machine's clock " + own + "; signatures fail at 15 minutes")
                : Finding.ok("clock", "stamps follow the store's Date, and this machine's clock " + own);
    }

    private Finding lifecycle() {
        Retention found;
        try {
            found = retention.get();
        } catch (BucketAdmin.Failed e) {
            return Finding.warning(
                    "lifecycle", "cannot read the bucket's versioning and lifecycle rules: " + e.getMessage());
        }
        if (!found.losesObjects().isEmpty()) {
            throw new Unfit(
                    "the lifecycle rule for the prefix '" + found.losesObjects().getFirst()
                            + "' expires or may archive the cluster's objects; remove it, or use another prefix");
        } else if (found.isVersioned() && !found.keepsOldVersions()) {
            return Finding.warning(
                    "lifecycle",
                    "versioning is on, and S3 may keep a day's old versions for two. Each save of a volume makes a version, so one"
                            + " busy volume can have millions, and S3 then throttles the whole bucket. Keep volumes in a volume-bucket without versioning");
        }
        return found.keepsOldVersions()
                ? Finding.warning(
                        "lifecycle",
                        "versioning is on, and old versions or delete markers pile up; every beat makes a version, and in"
                                + " a few weeks S3 throttles the bucket. Add a rule with NoncurrentDays of at most "
                                + Retention.MOST_NONCURRENT_DAYS
                                + " and ExpiredObjectDeleteMarker, and have Object Lock keep nothing for longer")
                : Finding.ok("lifecycle", "no rule removes current objects, and old versions do not pile up");
    }

    /** Deletes this run's objects, and any that an interrupted run or a late racer left. What stays is harmless. */
    private void sweep() {
        try {
            List<ListResult.Entry> entries = probe.list(PREFIX).stream()
                    .filter(entry -> DOCTORS_KEY.matcher(entry.key()).matches())
                    .toList();
            long newest = entries.stream()
                    .mapToLong(entry -> entry.modified().epochMillis())
                    .max()
                    .orElse(0);
            CompletableFuture.allOf(entries.stream()
                            .filter(entry -> entry.key().startsWith(own)
                                    || newest - entry.modified().epochMillis() > ABANDONED.toMillis())
                            .map(entry -> probe.startDelete(entry.key()))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (Unfit _) {
            // The next run tries again.
        }
    }
}
