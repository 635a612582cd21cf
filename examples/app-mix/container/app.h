// What the parts of the container fleet's app share.
#define _GNU_SOURCE
#include <stdbool.h>

// A number from /profile or the environment, or 0.
long setting(const char *name);

// Makes one request to an address in numbers, and returns the status, or 0. The reply's body goes into `reply`.
int call(const char *method, const char *url, const char *token, const char *body, char reply[static 4096]);

// Where the app keeps its count. A count of -1 is a failure.
struct counter {
  void (*open)(void);
  long (*read)(void);
  long (*add)(void);
};

extern const struct counter in_state, in_database;

// Adds a few MiB to the database. Returns 1 while there is more to add, 0 once it is full, and -1 for a failure.
int grow_database(void);

// Whether every write that the count stands for is in its row, and SQLite finds no damage.
bool check_database(void);
