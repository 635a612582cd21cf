// A count in a SQLite database of DATABASE_MIB of random rows, with SQLite's defaults but for WAL=1.
// Write N rewrites a row that N picks as if at random, and stamps it with N, in the transaction that raises the count.
#include "app.h"

#include <err.h>
#include <pthread.h>
#include <sqlite3.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>

#define ROW_OF(write) "((" write ") * 2654435761 %% %ld + 1)"

enum { ROWS_PER_MIB = 1024, ROWS_PER_STEP = 4096, REWRITTEN_ONE_IN = 20 };

static pthread_mutex_t using = PTHREAD_MUTEX_INITIALIZER;
static sqlite3 *database;
static long rows;

static int keep_first(void *result, int columns, char **values, char **names) {
  (void)columns;
  return values[0] && strcmp(names[0], "journal_mode") && sscanf(values[0], "%ld", (long *)result) != 1;
}

// Runs statements, and returns the number in the last row that they gave. With no row, or an error, that is -1.
static long run(const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  char *statements = sqlite3_vmprintf(format, arguments);
  va_end(arguments);
  long result = -1;
  pthread_mutex_lock(&using);
  if (sqlite3_exec(database, statements, keep_first, &result, NULL) != SQLITE_OK) {
    warnx("%s", sqlite3_errmsg(database));
    sqlite3_exec(database, "rollback", NULL, NULL, NULL);
    result = -1;
  }
  pthread_mutex_unlock(&using);
  sqlite3_free(statements);
  return result;
}

static void open_database(void) {
  rows = setting("DATABASE_MIB") * ROWS_PER_MIB;
  if (sqlite3_open("/data/fleet.db", &database) != SQLITE_OK ||
      (setting("WAL") && sqlite3_exec(database, "pragma journal_mode = wal", NULL, NULL, NULL) != SQLITE_OK) ||
      run("create table if not exists notes (id integer primary key, stamp integer, data blob);"
          "create table if not exists counter as select 0 as count;"
          "select count from counter") < 0)
    errx(1, "cannot open the database: %s", sqlite3_errmsg(database));
}

// It gives no count whose own write is missing from its row.
static long read_count(void) {
  return run("select count from counter where count = 0 or count = (select stamp from notes where id = " ROW_OF("count") ")",
             rows);
}

static long add(void) {
  return run("begin; update counter set count = count + 1;"
             "update notes set stamp = (select count from counter), data = randomblob(1000)"
             "  where id = " ROW_OF("select count from counter") " returning stamp;"
             "commit",
             rows);
}

// Each step also rewrites old rows, so that the file is not stored in the order in which it is read.
int grow_database(void) {
  run("pragma journal_mode = delete"); // With a WAL, the volume would get every new row twice.
  long last = run("begin;"
                  "insert into notes select id, 0, randomblob(1000) from (with recursive new (id) as ("
                  "  select coalesce(max(id), 0) + 1 from notes union all select id + 1 from new limit %d"
                  ") select id from new) where id <= %ld;"
                  "update notes set data = randomblob(1000) where id in (with recursive old (id) as ("
                  "  select null union all select abs(random()) %% (select max(id) from notes) + 1 from old limit %ld"
                  ") select id from old);"
                  "commit; select max(id) from notes",
                  ROWS_PER_STEP, rows, (rows < ROWS_PER_STEP ? rows : ROWS_PER_STEP) / REWRITTEN_ONE_IN);
  if (last >= rows && setting("WAL") && run("pragma journal_mode = wal; select count(*) from pragma_journal_mode where journal_mode = 'wal'") != 1)
    return -1;
  return last < 0 ? -1 : last < rows;
}

bool check_database(void) {
  return run("with recursive writes (n) as (select count from counter union all select n - 1 from writes where n > 1)"
             "select (select max(id) from notes) = %ld"
             "  and not exists (select 1 from writes where n > coalesce((select stamp from notes where id = " ROW_OF("n") "), -1))"
             "  and (select quick_check from pragma_quick_check(1)) = 'ok'",
             rows, rows) == 1;
}

const struct counter in_database = {open_database, read_count, add};
