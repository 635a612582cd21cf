// A count in the state API. One commit is open at a time, and writers that come meanwhile share the next.
#include "app.h"

#include <err.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static pthread_mutex_t committing = PTHREAD_MUTEX_INITIALIZER;
static _Atomic long issued, saved;

static int state(const char *method, const char *body, char *reply) {
  return call(method, getenv("LAMPLIGHTER_STATE_URL"), getenv("LAMPLIGHTER_STATE_TOKEN"), body, reply);
}

static void open_state(void) {
  char reply[4096];
  long count = 0;
  int status = state("GET", "", reply);
  if (status != 404 && (status != 200 || sscanf(reply, "{\"count\":%ld", &count) != 1))
    errx(1, "cannot read the state: %d", status);
  saved = issued = count;
}

static long read_count(void) { return saved; }

static long add(void) {
  char body[80], reply[4096];
  long own = ++issued;
  pthread_mutex_lock(&committing);
  if (saved < own) {
    long all = issued;
    sprintf(body, "{\"count\":%ld}", all);
    if (state("PUT", body, reply) == 204) saved = all;
  }
  bool is_saved = saved >= own;
  pthread_mutex_unlock(&committing);
  return is_saved ? own : -1;
}

const struct counter in_state = {open_state, read_count, add};
