// A 32-bit program that says which sockets it can make: by the call of that name, and through socketcall.
enum { EXIT = 1, WRITE = 4, SOCKETCALL = 102, SOCKET = 359, INET = 2, ALG = 38, STREAM = 1, SEQPACKET = 5, ENOSYS = 38 };

static long call(long number, long a, long b, long c) {
  __asm__ volatile("int $0x80" : "+a"(number) : "b"(a), "c"(b), "d"(c) : "memory");
  return number;
}

#define SAY(text) call(WRITE, 1, (long)text, sizeof text - 1)
#define REPORT(what, result) (SAY(what), (result) == -ENOSYS ? SAY(" filtered\n") : SAY(" passed\n"))

void _start(void) {
  long other[] = {ALG, SEQPACKET, 0}, tcp[] = {INET, STREAM, 0};
  REPORT("tcp", call(SOCKET, INET, STREAM, 0));
  REPORT("other", call(SOCKET, ALG, SEQPACKET, 0));
  REPORT("socketcall other", call(SOCKETCALL, 1, (long)other, 0));
  REPORT("socketcall tcp", call(SOCKETCALL, 1, (long)tcp, 0));
  call(EXIT, 0, 0, 0);
}
