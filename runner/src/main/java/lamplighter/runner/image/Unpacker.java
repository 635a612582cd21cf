package lamplighter.runner.image;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lamplighter.protocol.kernel.Json;
import lamplighter.runner.tools.EmptyNetwork;
import lamplighter.runner.tools.IdRange;
import lamplighter.runner.tools.Tool;

/**
 * Makes a layer's archive into a folder for overlayfs. A stranger wrote the archive, so the tools that read it see only the machine's programs,
 * read-only, and that folder. Every call blocks.
 *
 * <p>Most layers mean the same above any others, and tar unpacks those. The rest leave out a folder's own entry, write through a link of a lower
 * layer, or link to a file there. umoci applies such a layer to the overlay of those below. It also gets the archives that tar
 * misreads without a complaint: those with a name that comes twice, and those that stop within a block.
 *
 * @param made an empty folder, in which {@link ImageStore#LAYERS_FILES} is made
 * @param work another
 */
record Unpacker(Tool tool, Path archive, Path made, Path work) {
    private static final Duration WORK_TIME = Duration.ofMinutes(10);

    /** tar runs under this id, so what belongs to it afterwards had no entry in the archive. */
    private static final long IMPLIED = 4_294_967_293L;

    private static final String NEEDS_OTHERS = "needs the others";
    private static final String WRONG_DIGEST = "wrong digest";

    private static final List<String> RIGHTS =
            List.of("chown", "dac_override", "fowner", "fsetid", "mknod", "setfcap", "setuid", "setgid", "setpcap");

    private static final String JAIL = """
            bwrap --die-with-parent --new-session --unshare-pid --unshare-ipc --unshare-uts
            --clearenv --setenv PATH /usr/local/bin:/usr/bin:/bin --chdir /
            --ro-bind /usr /usr --ro-bind-try /bin /bin --ro-bind-try /lib /lib --ro-bind-try /lib64 /lib64
            --cap-drop ALL
            """;

    /** The kernel lets nobody write a file whose owner or group the container lacks. */
    private static final String LOWER_IDS = "-uid +%1$d -exec chown -h %2$d {} + , -gid +%1$d -exec chgrp -h %2$d {} +"
            .formatted(IdRange.SIZE - 1, Image.NOBODY);

    private static final String CHECK = """
            sum=$(openssl dgst -sha256 -r /archive) || exit
            [ "$sum" = "$0 */archive" ] || { echo %s; exit; }
            """.formatted(WRONG_DIGEST);

    /** An archive chooses how much memory its headers take. Each program may have so many KiB, and zstd's largest window takes half. */
    private static final int MOST_MEMORY = 256 << 10;

    /** umoci remembers the name of every file. */
    private static final int MOST_MEMORY_OF_UMOCI = 768 << 10;

    /** Lists the programs, and says the layer's {@link Size}. */
    private static final String MEASURE =
            "find /layer -type f -perm /111 -fprintf /work/programs '%P\\0' && du -sB1 /layer && du -s --inodes /layer";

    private static final String ALONE = CHECK + """
            rights=-all,+chown,+dac_override,+fowner,+fsetid,+mknod,+setfcap
            said=$({
              setpriv --reuid=%1$d --regid=%1$d --clear-groups --inh-caps=$rights --ambient-caps=$rights \\
                tar --extract --file=/archive --use-compress-program='zstd -cf' --directory=/layer --warning=none \\
                --same-owner --numeric-owner --same-permissions --delay-directory-restore --xattrs \\
                --verbose --block-number --index-file=/work/entries \\
                --xattrs-include='user.*' --xattrs-include=security.capability --xattrs-include='system.posix_acl_*'
              echo "status $?"
            } 2>&1 | tail -c 4096)
            case $said in
              *"status 0") ;;
              *"No space left on device"* | *"Wrote only"*) echo no space left on device >&2; exit 1 ;;
              *) echo %2$s; exit ;;
            esac
            find /layer \\( -uid %1$d -o -path /layer/.wh..wh..opq -o -name '.wh.*' \\
                \\( ! -type f -o -name .wh. -o -name .wh.. -o -name .wh... \\) \\) -fprint /work/odd -quit \\
              , -name '.wh.*' -fprintf /work/whiteouts '%%P\\0' , %3$s || exit
            names() { sed -E '$d; s/^block [0-9]+: //; \\,^\\.?/*$,d' /work/entries; }
            entries=$(($(names | grep -cv '/$') + $(names | grep '/$' | sort -u -S 16M -T /work | wc -l)))
            whole() { tail -n 1 /work/entries | grep -q 'Block of NULs' || [ $(($(zstd -dcf </archive | wc -c) %% 512)) = 0 ]; }
            if [ ! -s /work/odd ] && [ "$entries" = "$(find /layer -mindepth 1 -printf . | wc -c)" ] && whole
            then %4$s; else echo %2$s; fi
            """.formatted(IMPLIED, NEEDS_OTHERS, LOWER_IDS, MEASURE);

    /** Older releases of umoci read no zstd. */
    private static final String DECOMPRESS =
            CHECK + "zstd -dcf </archive >/work/plain && openssl dgst -sha256 -r /work/plain";

    /** Folders that a layer leaves out, and that none below has, get their mode from the umask. */
    private static final String APPLY =
            "umask 022; umoci --log=error raw unpack --image /work/view:" + Layouts.TAG + " /layer";

    private static final String FINISH = "find /layer " + LOWER_IDS + " && " + MEASURE;

    /** The archive is not the one that the manifest names. */
    static final class WrongDigest extends IOException {
        private static final long serialVersionUID = 1;

        WrongDigest(String digest) {
            super("its layer sha256:%.12s does not match its digest".formatted(digest));
        }
    }

    /** Fails unless the archive has that digest. */
    void check(String digest, Tool.Watch watch) throws IOException {
        var _ = jailed(CHECK, digest, made, watch);
    }

    /** Returns the layer's size, or nothing if it needs those below it. */
    Optional<Size> alone(String digest, Tool.Watch watch) throws IOException {
        Path files = Files.createDirectory(made.resolve(ImageStore.LAYERS_FILES));
        String said = jailed(ALONE, digest, files, watch);
        Path whiteouts = work.resolve("whiteouts");
        if (said.equals(NEEDS_OTHERS) || Files.size(whiteouts) > Whiteouts.MOST_LIST_BYTES) {
            return Optional.empty();
        }
        FileCapabilities.dropNetRaw(files, work.resolve("programs"), watch);
        Whiteouts.convert(files, whiteouts);
        return Optional.of(Size.parse(said));
    }

    /** Returns the layer's size. */
    Size above(Layers below, String digest, Tool.Watch watch) throws IOException {
        Path files = Files.createDirectory(made.resolve(ImageStore.LAYERS_FILES));
        String plain = Layouts.hexOf(
                "sha256:" + jailed(DECOMPRESS, digest, files, watch).split(" ", 2)[0]);
        byte[] config = Json.encode(
                Map.of("os", "linux", "rootfs", Map.of("type", "layers", "diff_ids", List.of("sha256:" + plain))));
        Layouts.view(
                work.resolve("view"),
                Layouts.write(work.resolve("config"), config),
                List.of(new Layouts.Blob(work.resolve("plain"), plain)));
        // Not in the folder that the jail can write.
        Path overlays = Files.createDirectory(made.resolve("overlay"));
        var _ = below.change(files, overlays, root -> jailed(APPLY, digest, root, watch));
        Files.move(overlays, work.resolve("overlay"));
        Size size = Size.parse(jailed(FINISH, digest, files, watch));
        FileCapabilities.dropNetRaw(files, work.resolve("programs"), watch);
        return size;
    }

    private String jailed(String script, String digest, Path layer, Tool.Watch watch) throws IOException {
        var command = new ArrayList<>(EmptyNetwork.entrance());
        command.addAll(List.of(JAIL.strip().split("\\s+")));
        RIGHTS.forEach(right -> command.addAll(List.of("--cap-add", "cap_" + right)));
        command.addAll(List.of("--ro-bind", archive.toString(), "/archive"));
        command.addAll(List.of("--bind", layer.toString(), "/layer", "--bind", work.toString(), "/work"));
        String limit = "ulimit -d %d || exit\n".formatted(script.equals(APPLY) ? MOST_MEMORY_OF_UMOCI : MOST_MEMORY);
        command.addAll(List.of("--remount-ro", "/", "sh", "-c", Tool.STEP_DOWN + limit + script, digest));
        // bwrap's mounts, and their end, take a lock that every container's start needs.
        String said = new String(tool.unranked().run(command, "", WORK_TIME, watch), UTF_8).strip();
        if (said.equals(WRONG_DIGEST)) {
            throw new WrongDigest(digest);
        }
        return said;
    }
}
