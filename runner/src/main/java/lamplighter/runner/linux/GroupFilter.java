package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static lamplighter.runner.linux.Seccomp.IS_ARM;
import static lamplighter.runner.linux.Seccomp.answer;
import static lamplighter.runner.linux.Seccomp.ifEqual;
import static lamplighter.runner.linux.Seccomp.load;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * A seccomp filter that makes {@code setsid} and {@code setpgid(0, ...)} wait until this process has heard of them (seccomp_unotify(2)). It
 * changes no call's outcome, but that a signal may interrupt the wait. Once this process is dead, both calls fail.
 *
 * <p>A {@code setpgid} that names a process does not wait. Its caller is often a supervisor, for which any child's exit would fail it with
 * EINTR. The others are made just after a fork, when a process has no children and no timers.
 */
public final class GroupFilter {
    private static final Libc PRCTL = new Libc("prctl");
    private static final Libc IOCTL = new Libc("ioctl");

    private static final int NATIVE = IS_ARM ? 0xC00000B7 : 0xC000003E;
    private static final int SETSID = IS_ARM ? 157 : 112;
    private static final int SETPGID = IS_ARM ? 154 : 109;
    private static final int NATIVE_32 = IS_ARM ? 0x40000028 : 0x40000003;
    private static final int SETSID_32 = 66;
    private static final int SETPGID_32 = 57;

    private static final int PR_SET_NO_NEW_PRIVS = 38;
    private static final int FLAG_NEW_LISTENER = 8;
    private static final long NOTIF_RECV = 0xC0502100L;
    private static final long NOTIF_SEND = 0xC0182101L;
    private static final int FLAG_CONTINUE = 1;
    private static final int RET_USER_NOTIF = 0x7fc00000;

    // In a struct seccomp_notif, and then in a struct seccomp_notif_resp.
    private static final int NOTICE_BYTES = 80;
    private static final int THREAD = 8;
    private static final int ANSWER_BYTES = 24;
    private static final int ANSWER_FLAGS = 20;

    private final int listener;

    private GroupFilter(int listener) {
        this.listener = listener;
    }

    /** For good, on the calling thread and on all that it starts. Empty if it is refused, as beneath another filter with a listener. */
    public static Optional<GroupFilter> install() {
        PRCTL.call(PR_SET_NO_NEW_PRIVS, 1);
        int listener = Seccomp.install(
                FLAG_NEW_LISTENER,
                load(Seccomp.ARCHITECTURE),
                ifEqual(NATIVE, 0, 3),
                load(Seccomp.CALL),
                ifEqual(SETSID, 7, 0),
                ifEqual(SETPGID, 4, 7),
                ifEqual(NATIVE_32, 0, 6),
                load(Seccomp.CALL),
                ifEqual(SETSID_32, 3, 0),
                ifEqual(SETPGID_32, 0, 3),
                load(Seccomp.FIRST_ARGUMENT),
                ifEqual(0, 0, 1),
                answer(RET_USER_NOTIF),
                answer(Seccomp.ALLOW));
        return listener < 0 ? Optional.empty() : Optional.of(new GroupFilter(listener));
    }

    /** Blocks until one such call is made, and lets it go on once the callback has had the process that may come to lead a group. */
    public void passNext(IntConsumer leader) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment notice = arena.allocate(NOTICE_BYTES, Long.BYTES);
            if (IOCTL.call(listener, NOTIF_RECV, notice.address()) != 0) {
                return; // This wait, or the caller's, was interrupted.
            }
            int caller = (int) Counters.of(Path.of("/proc/" + notice.get(JAVA_INT, THREAD)), "status")
                    .get("Tgid:");
            if (caller > 0) {
                leader.accept(caller);
            }
            MemorySegment answer = arena.allocate(ANSWER_BYTES, Long.BYTES);
            answer.set(JAVA_LONG, 0, notice.get(JAVA_LONG, 0));
            answer.set(JAVA_INT, ANSWER_FLAGS, FLAG_CONTINUE);
            IOCTL.call(listener, NOTIF_SEND, answer.address());
        }
    }
}
