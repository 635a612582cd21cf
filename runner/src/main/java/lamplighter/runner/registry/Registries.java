package lamplighter.runner.registry;

import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import lamplighter.runner.tools.Tool;

/** What the box remembers of registries between fetches. It is little, and soon forgotten. For any thread. */
public final class Registries {
    /** No registry is left alone for longer, whatever it asks for. */
    static final Duration MEMORY = Duration.ofMinutes(10);

    final SettingsFiles files;

    /** Values of {@code Authorization}. A token that has expired is refused, and then replaced. */
    final Map<Endpoint, String> logins = memory(128);

    /** Hosts on loopback that speak no TLS. */
    final Map<String, Boolean> plain = memory(128);

    /**
     * Until which {@link System#nanoTime} a repository wants no requests of a kind. Some registries ration only manifests. Many ration each
     * account or repository, so one's refusal says nothing of another.
     */
    final Map<Ration, Long> rationedUntil = memory(1024);

    record Ration(Endpoint endpoint, boolean ofBlobs) {}

    /** Hosts that have kept a request waiting, and have answered none since. They are asked last. */
    final Map<String, Boolean> silent = memory(128);

    public Registries(SettingsFiles files) {
        this.files = files;
    }

    /**
     * Blocks.
     *
     * @param name of an image, with no tag or digest
     * @param work a folder for small files, which the caller removes
     * @param patience for how long a request may bring nothing new
     */
    public Repository open(String name, Tool tool, Path work, Duration patience) throws IOException {
        return new Repository(this, Scopes.fullName(name), new Curl(tool, files, work), patience);
    }

    /**
     * Whether the machine's policy demands nothing of that reference. It asks no registry. Blocks.
     *
     * @param version and {@code pinned} as for {@link Repository#checkPolicy}
     */
    public boolean acceptsAnything(String name, String version, String pinned) throws IOException {
        return Requirements.of(files, Scopes.fullName(name), version, List.of(pinned))
                .acceptAnything();
    }

    /** @param name of an image, with no tag or digest. All the spellings of one repository give the same. */
    public static String fullName(String name) {
        return Scopes.fullName(name);
    }

    private static <K, V> Map<K, V> memory(int most) {
        return CacheBuilder.newBuilder()
                .maximumSize(most)
                .expireAfterWrite(MEMORY)
                .<K, V>build()
                .asMap();
    }
}
