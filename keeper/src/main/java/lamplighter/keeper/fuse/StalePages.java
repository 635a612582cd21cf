package lamplighter.keeper.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Scanner;
import lamplighter.keeper.loop.Buffer;
import lamplighter.keeper.loop.Loop;
import lamplighter.volume.tree.Errno;
import lamplighter.volume.tree.Index;
import lamplighter.volume.tree.Quota;
import lamplighter.volume.tree.Refusal;
import lamplighter.volume.tree.Tree;

/**
 * Finds out whether the kernel lets a reader keep bytes that a direct write has replaced. Before Linux 6.19, FUSE dropped a cached page only before
 * such a write. LMDB and BoltDB write by calls and read through a mapping, and could then commit on top of an old page.
 *
 * <p>Older kernels may have the fix, so the race is forced on a mount of its own: a write is answered only once its page has been read.
 */
public final class StalePages implements Loop.Source {
    public static final String COMPLAINT =
            "this kernel lets readers see bytes that were overwritten. Volumes need Linux 6.19, or the fix"
                    + " \"fuse: Invalidate the page cache after FOPEN_DIRECT_IO write\"";

    private static final int PATIENCE_SECONDS = 60;
    private static final int HEADER = 16;

    /** Every machine has this folder. */
    private static final String PLACE = "/dev/shm";

    private static final String SCRIPT = "echo && read -r _ && cd " + PLACE
            + " && printf old >f && { printf new 1<>f & cat f >/dev/null; wait; cat f; }";

    private final Loop loop;
    private final Device device;
    private final Tree tree = Index.empty(() -> 0).tree();
    private final Requests requests;
    private final boolean hidesWrite;
    private final Deque<ByteBuffer> held = new ArrayDeque<>();
    private int writes;

    private StalePages(Loop loop, Device device, boolean hidesWrite) {
        this.loop = loop;
        this.device = device;
        this.hidesWrite = hidesWrite;
        tree.setQuota(Quota.of(1 << 20));
        requests = new Requests(tree, new Ids(0, 1), new Mappings(tree.progress(), -1, loop, _ -> {}), (_, _) -> true);
    }

    /** @throws IOException if this machine cannot mount a volume at all */
    public static boolean areShown() throws IOException, InterruptedException {
        return !hasFixForSure(System.getProperty("os.version")) && probe(false);
    }

    static boolean hasFixForSure(String release) {
        try (var numbers = new Scanner(release).useDelimiter("\\D+")) {
            int major = numbers.nextInt();
            return major > 6 || (major == 6 && numbers.nextInt() >= 19);
        }
    }

    /** @param hidesWrite makes the write but reports a failure, after which every kernel keeps the page as an old one does */
    static boolean probe(boolean hidesWrite) throws IOException, InterruptedException {
        var loop = new Loop("stale-pages");
        loop.start(_ -> {});
        Process script = new ProcessBuilder("unshare", "--mount", "sh", "-c", SCRIPT)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (var input = script.getOutputStream()) {
            if (script.getInputStream().read() < 0) {
                throw new IOException("it cannot make namespaces");
            }
            var probe = new StalePages(
                    loop, Device.mount(Path.of("/proc/" + script.pid() + "/ns/mnt"), Path.of(PLACE)), hidesWrite);
            try {
                loop.execute(() -> loop.watch(probe));
                input.write('\n');
                input.flush();
                String seen = script.waitFor(PATIENCE_SECONDS, SECONDS)
                        ? new String(script.getInputStream().readAllBytes(), UTF_8)
                        : "";
                if (!seen.equals("old") && !seen.equals("new")) {
                    throw new IOException("a trial mount did not work. Volumes need Linux 6.6 or later");
                }
                return seen.equals("old");
            } finally {
                loop.execute(() -> {
                    // First, since the descriptor's number may be another's at once.
                    loop.unwatch(probe);
                    probe.device.close();
                });
            }
        } finally {
            loop.execute(loop::stop);
        }
    }

    @Override
    public int descriptor() {
        return device.requests();
    }

    @Override
    public void ready() {
        try (var buffer = Buffer.borrow()) {
            int length = loop.calls()
                    .read(device.requests(), buffer.address(), buffer.bytes().capacity());
            if (length > 0) {
                take(ByteBuffer.allocate(length).order(ByteOrder.nativeOrder()).put(0, buffer.bytes(), 0, length));
            }
        }
    }

    private void take(ByteBuffer in) {
        switch (Requests.operation(in)) {
            case Requests.FORGET, Requests.BATCH_FORGET, Requests.INTERRUPT -> {}
            case Requests.WRITE -> {
                if (++writes == 1) {
                    answer(in);
                } else {
                    answerHeld();
                    held.add(in);
                }
            }
            case Requests.OPEN -> {
                boolean isReader = (in.getInt(Requests.BODY) & 3) == 0;
                if (isReader && writes < 2) {
                    held.add(in);
                } else {
                    answer(in);
                }
            }
            case Requests.READ -> {
                answer(in);
                answerHeld();
            }
            default -> answer(in);
        }
    }

    private void answerHeld() {
        while (!held.isEmpty()) {
            answer(held.remove());
        }
    }

    private void answer(ByteBuffer in) {
        try (var reply = Buffer.borrow()) {
            ByteBuffer out = reply.bytes().position(HEADER);
            int error = 0;
            try {
                if (Requests.operation(in) == Requests.READ) {
                    ByteBuffer data = out.slice(HEADER, in.getInt(Requests.BODY + 16));
                    tree.data().read(requests.fileToRead(in), in.getLong(Requests.BODY + 8), data);
                    out.position(HEADER + data.limit());
                } else {
                    requests.answer(in, out);
                }
                Refusal.when(hidesWrite && writes > 1 && Requests.operation(in) == Requests.WRITE, Errno.EINVAL);
            } catch (Refusal refusal) {
                out.position(HEADER);
                error = refusal.errno().number();
            } catch (UnsupportedOperationException _) {
                out.position(HEADER);
                error = Errno.EINVAL.number();
            }
            out.putInt(0, out.position()).putInt(4, -error).putLong(8, Requests.unique(in));
            loop.calls().write(device.requests(), reply.address(), out.position());
        }
    }
}
