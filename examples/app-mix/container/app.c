// The app of the container fleet. It answers GET / and POST / as the demo app does. /profile has its settings, as KEY=VALUE:
//
//   START_MS      its start on an idle core. The first half is CPU, and the second a wait.
//   MEMORY_MIB    what it fills in that time
//   RUNTIME       a file of its base image, which it reads in that time
//   DATABASE_MIB  it keeps its count in a SQLite database in /data, which it opens first. Otherwise it uses the state API,
//                 which it reads last.
//   CALLS_FIRST   a URL that must answer before it does anything else
//   PROGRAM_URL   its start is that of the real program /program, until that answers here. So must it before each write.
//   READ_MS       how long each read waits before it answers
//   BUSY          once started, it computes all the time.
//
// POST /grow fills the database, and gives 204 once it is full. GET /check reads all of it.
#include "app.h"

#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static const struct counter *counter;
static long began_ms, opened_ms, loaded_ms, listened_ms;

static long now_ms(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

long setting(const char *name) { return getenv(name) ? atol(getenv(name)) : 0; }

int call(const char *method, const char *url, const char *token, const char *body, char reply[static 4096]) {
  char ip[16], path[128];
  int port, status = 0;
  if (sscanf(url, "http://%15[^:]:%d%127s", ip, &port, path) != 3) errx(1, "bad URL %s", url);
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(ip)}};
  FILE *server = fdopen(socket(AF_INET, SOCK_STREAM, 0), "r");
  if (!server) err(1, "socket");
  if (connect(fileno(server), &address, sizeof address) == 0) {
    dprintf(fileno(server), "%s %s HTTP/1.1\r\nHost: %s:%d\r\n%s%s%sConnection: close\r\nContent-Length: %zu\r\n\r\n%s", method,
            path, ip, port, *token ? "Authorization: Bearer " : "", token, *token ? "\r\n" : "", strlen(body), body);
    if (fscanf(server, "%*s %d", &status) == 1) {
      while (fgets(reply, 4096, server) && *reply != '\r') continue;
      reply[fread(reply, 1, 4095, server)] = 0;
    }
  }
  fclose(server);
  return status;
}

static bool answers(const char *url) {
  char reply[4096];
  return call("GET", url, "", "", reply) == 200;
}

static void answer(int client, long count, long generation) {
  char body[1024];
  long start_ms = setting("START_MS");
  int length = snprintf(body, sizeof body,
                        "{\"app\":\"%s\",\"box\":\"%s\",\"generation\":%ld,\"count\":%ld,\"start_ms\":%ld,\"start_cpu_ms\":%ld,"
                        "\"began_ms\":%ld,\"opened_ms\":%ld,\"loaded_ms\":%ld,\"listened_ms\":%ld}\n",
                        getenv("LAMPLIGHTER_APP"), getenv("LAMPLIGHTER_BOX"), generation, count, start_ms,
                        getenv("PROGRAM_URL") ? start_ms : start_ms / 2, began_ms, opened_ms, loaded_ms, listened_ms);
  dprintf(client, "HTTP/1.1 %s\r\nContent-Length: %d\r\n\r\n%s", count < 0 ? "502 Failed" : "200 OK", length, body);
}

static void answer_briefly(int client, int status) { dprintf(client, "HTTP/1.1 %d \r\nContent-Length: 0\r\n\r\n", status); }

static bool begins(const char *text, const char *start) { return strncasecmp(text, start, strlen(start)) == 0; }

// Answers one connection's requests, which have no bodies.
static void *serve(void *client) {
  char first[1024], header[1024];
  while (fgets(first, sizeof first, client)) {
    long generation = setting("LAMPLIGHTER_GENERATION");
    while (fgets(header, sizeof header, client) && header[0] != '\r') {
      if (begins(header, "lamplighter-generation:")) generation = atol(strchr(header, ':') + 1);
    }
    if (begins(first, "POST /grow")) {
      int more = counter == &in_database ? grow_database() : 0;
      answer_briefly(fileno(client), more < 0 ? 500 : more ? 202 : 204);
    } else if (begins(first, "GET /check")) {
      answer_briefly(fileno(client), counter != &in_database || check_database() ? 204 : 500);
    } else if (begins(first, "POST ")) {
      answer(fileno(client), !getenv("PROGRAM_URL") || answers(getenv("PROGRAM_URL")) ? counter->add() : -1, generation);
    } else {
      if (setting("READ_MS")) usleep(setting("READ_MS") * 1000);
      answer(fileno(client), counter->read(), generation);
    }
  }
  fclose(client);
  return NULL;
}

static void start_program(void) {
  pid_t program = fork();
  if (program == 0) {
    execl("/program", "/program", NULL);
    err(1, "/program");
  }
  while (!answers(getenv("PROGRAM_URL"))) {
    if (waitpid(program, NULL, WNOHANG)) errx(1, "/program exited");
    usleep(10000);
  }
}

static void load(void) {
  static char chunk[1 << 16];
  long start_ms = setting("START_MS"), cpu_ms = now_ms(CLOCK_THREAD_CPUTIME_ID);
  if (getenv("RUNTIME")) {
    int runtime = open(getenv("RUNTIME"), O_RDONLY);
    if (runtime < 0) err(1, "%s", getenv("RUNTIME"));
    while (read(runtime, chunk, sizeof chunk) > 0) continue;
    close(runtime);
  }
  int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
  if (mmap(NULL, setting("MEMORY_MIB") << 20, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED) err(1, "mmap");
  while (now_ms(CLOCK_THREAD_CPUTIME_ID) < cpu_ms + start_ms / 2) continue;
  usleep((start_ms - start_ms / 2) * 1000);
}

static void start(void) {
  began_ms = now_ms(CLOCK_REALTIME);
  FILE *profile = fopen("/profile", "r");
  if (!profile) err(1, "/profile");
  for (char *line; fscanf(profile, "%ms", &line) == 1;) putenv(line);
  fclose(profile);
  if (getenv("CALLS_FIRST") && !answers(getenv("CALLS_FIRST"))) errx(1, "no answer from %s", getenv("CALLS_FIRST"));
  counter = setting("DATABASE_MIB") ? &in_database : &in_state;
  if (counter == &in_database) counter->open();
  opened_ms = now_ms(CLOCK_REALTIME);
  getenv("PROGRAM_URL") ? start_program() : load();
  loaded_ms = now_ms(CLOCK_REALTIME);
  if (counter == &in_state) counter->open();
  listened_ms = now_ms(CLOCK_REALTIME);
}

static void *compute(void *unused) {
  for (volatile long turns = 0; turns >= 0;) turns = turns + 1;
  return unused;
}

int main(void) {
  pthread_t thread;
  // With glibc, pthread_detach can crash if the thread ends at the same moment.
  pthread_attr_t detached;
  pthread_attr_init(&detached);
  pthread_attr_setdetachstate(&detached, PTHREAD_CREATE_DETACHED);
  signal(SIGPIPE, SIG_IGN);
  start();
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(setting("PORT"))};
  int server = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(server, &address, sizeof address) || listen(server, SOMAXCONN)) err(1, "listen");
  if (setting("BUSY") && pthread_create(&thread, NULL, compute, NULL)) errx(1, "no thread");
  for (;;) {
    FILE *client = fdopen(accept(server, NULL, NULL), "r");
    // At the container's limit on threads, the other connections wait in the queue.
    while (client && pthread_create(&thread, &detached, serve, client)) usleep(1000);
  }
}
