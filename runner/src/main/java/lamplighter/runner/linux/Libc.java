package lamplighter.runner.linux;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;

/**
 * A function of the C library. Those that the runner needs take and return only integers and pointers, which Linux passes
 * in whole registers, so one handle serves them all.
 */
public final class Libc {
    private static final int MOST_ARGUMENTS = 6;
    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private final MemorySegment function;

    public Libc(String name) {
        this(Linker.nativeLinker().defaultLookup(), name);
    }

    /** One of another library. */
    Libc(SymbolLookup library, String name) {
        function = library.findOrThrow(name);
    }

    /** For a function that returns an {@code int}, or a size that fits one. */
    public int call(long... arguments) {
        return (int) callForPointer(arguments);
    }

    /** For a function that returns a string, and keeps it. */
    @SuppressWarnings("restricted")
    String callForText(long... arguments) {
        return MemorySegment.ofAddress(callForPointer(arguments))
                .reinterpret(Integer.MAX_VALUE)
                .getString(0);
    }

    long callForPointer(long... arguments) {
        long[] all = Arrays.copyOf(arguments, MOST_ARGUMENTS);
        try {
            return (long) CALL.invokeExact(function, all[0], all[1], all[2], all[3], all[4], all[5]);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
