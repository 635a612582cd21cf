package lamplighter.runner.container;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import lamplighter.protocol.kernel.time.Scheduler;
import lamplighter.runner.image.Pins;
import lamplighter.runner.network.Firewall;
import lamplighter.runner.network.Router;
import lamplighter.runner.run.Enclosures;
import lamplighter.runner.run.Limits;
import lamplighter.runner.run.RunKind;

/**
 * How a box runs containers.
 *
 * @param runtime the path of an OCI runtime
 * @param init the path of catatonit, the first process of every container
 * @param imageFolder this box's alone
 * @param allowedFolders beneath which a definition may name a folder as its image
 */
public record ContainerSettings(
        String runtime,
        String init,
        String imageFolder,
        List<String> allowedFolders,
        ContainerSpec defaults,
        Firewall firewall)
        implements RunKind.Settings {
    @Override
    public RunKind create(Enclosures enclosures, Scheduler thread) {
        try {
            return new Containers(this, enclosures, thread);
        } catch (IOException e) {
            throw new UncheckedIOException("this box cannot run containers: " + e.getMessage(), e);
        }
    }

    @Override
    public void boxStarts() throws IOException {
        new Pins(Path.of(imageFolder)).forgetUnlessInUse();
    }

    @Override
    public void guardHasDied() throws IOException {
        Router.clearLeftovers(redialsFolder());
    }

    /** A root folder needs no fetch. */
    public boolean fetchesDefaultImage() {
        return !defaults.image().isEmpty() && !defaults.image().startsWith("rootfs:");
    }

    /** It lies in the box's folder, as the images do. */
    Path redialsFolder() {
        return Path.of(imageFolder).resolveSibling("container-redials");
    }

    @Override
    public Limits usualLimits() {
        return defaults.limits();
    }

    @Override
    public boolean setsLimits() {
        return true;
    }

    @Override
    public boolean canShutOff() {
        return true;
    }

    @Override
    public boolean prepares() {
        return true;
    }
}
