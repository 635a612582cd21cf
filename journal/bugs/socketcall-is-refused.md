# A 32-bit program cannot open a socket through `socketcall` (open)

**Found by** the work on [ordinary images](../ordinary-images.md).

**How it shows.** A 32-bit x86 program in a container gets ENOSYS from `socket()`, if its library uses `socketcall`. Debian's glibc and Go do. musl tries the direct call first.

**Cause.** `socketcall` takes its arguments through a pointer, which seccomp cannot follow. With only the runtime's filter, a test program made a kind of socket that way which the filter forbids.
Any 64-bit program can make the same call, and a vsock is confined by no network namespace. So the box refuses it.

**Rejected.**

- To read the arguments in a seccomp listener, and let the call go on. Another thread can change them in between.
- To make the socket in the guard, and hand it over. Its buffers would count as the guard's memory, and not the app's.

**Left to try.** Rewrite the call into the direct one with `ptrace`, which the runtime's filter would then check. It would put registers of one processor into the guard.

**Test.** `OrdinaryImagesIT.a32BitProgramGetsATcpSocketThroughSocketcall`, expected to fail.
