// The app of the container fleet. It answers GET / and POST / as the demo app does, and can share its state.
//
// /profile gives the milliseconds of its start on an idle core, and its MiB of memory. The first half of the start is CPU, and
// the second a wait. It then reads its state, and listens only once it has committed: so any answer shows a first commit.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t committing = PTHREAD_MUTEX_INITIALIZER;
static _Atomic long saved;
static long issued, began_ms, start_ms;

static long now_ms(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

// Calls the state API, and returns the status, or 0. The count in the reply goes into `count`.
static int state(const char *method, const char *body, long *count) {
  char ip[16], path[128], reply[4096];
  int port, status = 0;
  if (sscanf(getenv("LAMPLIGHTER_STATE_URL"), "http://%15[^:]:%d%127s", ip, &port, path) != 3) errx(1, "bad state URL");
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {inet_addr(ip)}};
  FILE *api = fdopen(socket(AF_INET, SOCK_STREAM, 0), "r");
  if (!api) err(1, "socket");
  if (connect(fileno(api), &address, sizeof address) == 0) {
    dprintf(fileno(api),
            "%s %s HTTP/1.1\r\nHost: %s:%d\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %zu\r\n\r\n%s",
            method, path, ip, port, getenv("LAMPLIGHTER_STATE_TOKEN"), strlen(body), body);
    reply[fread(reply, 1, sizeof reply - 1, api)] = 0;
    char *content = strstr(reply, "\r\n\r\n");
    if (content && sscanf(reply, "%*s %d", &status) == 1 && status == 200 && count &&
        sscanf(content, " {\"count\":%ld", count) != 1)
      errx(1, "the state is not a counter's");
  }
  fclose(api);
  return status;
}

// Returns the new count once it is saved, or -1. The state names the run, so that no commit repeats an earlier one.
static long add(int more) {
  char body[80];
  pthread_mutex_lock(&committing);
  sprintf(body, "{\"count\":%ld,\"began_ms\":%ld}", issued += more, began_ms);
  long count = state("PUT", body, NULL) == 204 ? saved = issued : -1;
  pthread_mutex_unlock(&committing);
  return count;
}

static void answer(int client, long count, long generation) {
  char body[1024];
  int length = snprintf(body, sizeof body,
                        "{\"app\":\"%s\",\"box\":\"%s\",\"generation\":%ld,\"count\":%ld,"
                        "\"began_ms\":%ld,\"start_ms\":%ld,\"start_cpu_ms\":%ld}\n",
                        getenv("LAMPLIGHTER_APP"), getenv("LAMPLIGHTER_BOX"), generation, count, began_ms, start_ms,
                        start_ms / 2);
  dprintf(client, "HTTP/1.1 %s\r\nContent-Length: %d\r\n\r\n%s", count < 0 ? "502 Not Saved" : "200 OK", length, body);
}

// Answers one connection's requests, which have no bodies.
static void *serve(void *client) {
  char first[1024], header[1024];
  while (fgets(first, sizeof first, client)) {
    long generation = atol(getenv("LAMPLIGHTER_GENERATION"));
    while (fgets(header, sizeof header, client) && header[0] != '\r') {
      if (strcasestr(header, "lamplighter-generation:") == header) generation = atol(strchr(header, ':') + 1);
    }
    answer(fileno(client), strncmp(first, "POST ", 5) == 0 ? add(1) : saved, generation);
  }
  fclose(client);
  return NULL;
}

static void start(void) {
  began_ms = now_ms(CLOCK_REALTIME);
  // The runtime's own CPU time comes with the process, and is no part of the app's start.
  long cpu_ms = now_ms(CLOCK_THREAD_CPUTIME_ID), mib;
  FILE *profile = fopen("/profile", "r");
  if (!profile || fscanf(profile, "%ld %ld", &start_ms, &mib) != 2) errx(1, "bad /profile");
  int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE;
  if (mmap(NULL, mib << 20, PROT_READ | PROT_WRITE, flags, -1, 0) == MAP_FAILED) err(1, "mmap");
  while (now_ms(CLOCK_THREAD_CPUTIME_ID) < cpu_ms + start_ms / 2) continue;
  usleep((start_ms - start_ms / 2) * 1000);
}

int main(void) {
  signal(SIGPIPE, SIG_IGN);
  start();
  int status = state("GET", "", &issued);
  if ((status != 200 && status != 404) || (COMMITS_AT_START && add(0) < 0))
    errx(1, "cannot read or commit the state");
  saved = issued;

  struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(atoi(getenv("PORT")))};
  int server = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(server, &address, sizeof address) || listen(server, SOMAXCONN)) err(1, "listen");
  for (;;) {
    pthread_t thread;
    FILE *client = fdopen(accept(server, NULL, NULL), "r");
    // At the container's limit on threads, the other connections wait in the queue.
    while (client && pthread_create(&thread, NULL, serve, client)) usleep(1000);
    if (client) pthread_detach(thread);
  }
}
