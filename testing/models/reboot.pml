/*
 * An agent that seals its predecessor on the word of a logbook (rule 6; Predecessor).
 *
 * The original writes in its logbook which beat the bucket has acknowledged, and when. Its disk may lose entries, and
 * may be copied at any moment. The successor is whatever starts with such a disk, while the original may serve on:
 *
 *   a reboot, a clone, or a snapshot of the disk that is booted   another boot, perhaps with the same hardware id
 *   a machine that was running before the disk came to it         another boot, and another hardware id
 *   a container that is copied and started beside the original    another boot, the same hardware id, the kernel's clock
 *   a second agent, or a snapshot of the memory that is resumed   the same boot, on a clock that may have stood still
 *
 * The store's clock may step anywhere, so stamps hold nobody back, and are left out. So is the time of the file's last
 * change. Both only add caution. As in lease.pml no step is forced, which covers pauses, cuts and outages.
 *
 * testing/models/check sets the size:
 *   BEATS  how many the original may send
 *   TICKS  the length of a run
 */

#define LEASE 3
#define NEVER 255

mtype = { THE_SAME, ANOTHER };

byte now;

/* The original. Beats count from 1. */
byte sent;
byte sentAt;
bool sentRiding;                 /* whether the last beat sent lets it ride out an outage */
byte acknowledged;
byte servesUntil;
bool rides;

/* The bucket. */
byte stored;
bool storedRiding;
bool sealed;

/* The original's logbook, and the successor's copy. */
byte logged, loggedAt;
byte copied, copiedAt;

/* The successor. Its clock is true time less `stood`. */
bool started;
mtype boot, hardware;
byte kernelBegan = NEVER, bootBegan = NEVER;
byte stood;
byte found;                      /* the version that it last read */
bool foundRiding;
byte sealOn;                     /* the condition of the seal that it has sent */

active proctype SealedNeverServes() {
end:
    do
    :: d_step { sealed -> assert(now >= servesUntil && !rides) }
    od
}

active proctype Time() {
end:
    do
    :: d_step { now < TICKS -> printf("a tick\n"); now++ }
    :: d_step { now < TICKS && bootBegan != NEVER -> printf("a tick for which the successor is suspended\n"); now++; stood++ }
    od
}

inline send(riding) {
    sent++;
    sentAt = now;
    sentRiding = riding;
    printf("original sends beat %d\n", sent)
}

active proctype Original() {
end:
    do
    :: d_step { sent == acknowledged && sent < BEATS -> send(false) }
    :: d_step { sent == acknowledged && sent < BEATS -> send(true) }
    :: d_step {
        stored > acknowledged;
        printf("original learns that beat %d landed\n", stored);
        acknowledged = stored;
        servesUntil = sentAt + LEASE;
        rides = sentRiding
    }
    :: d_step { logged < acknowledged -> printf("its logbook has beat %d\n", acknowledged); logged = acknowledged; loggedAt = now }
#ifdef WITHOUT_LOGGING_AFTER_THE_BEAT
    :: d_step { logged <= sent -> logged = sent + 1; loggedAt = now; printf("its logbook has beat %d\n", logged) }
#endif
    od
}

#ifndef WITHOUT_SEALING_THE_LOGGED_VERSION
#define SEAL_MAY_LAND (sealOn == stored)
#else
#define SEAL_MAY_LAND true
#endif

active proctype Bucket() {
end:
    do
    :: d_step { sent > stored && !sealed -> printf("beat %d lands\n", sent); stored = sent; storedRiding = sentRiding }
    :: d_step { sealOn > 0 && SEAL_MAY_LAND && !sealed -> printf("the seal lands\n"); sealed = true }
    od
}

inline copy() {
    printf("the disk is copied, with beat %d\n", logged);
    copied = logged;
    copiedAt = loggedAt
}

inline begin(itsBoot, itsHardware, itsKernel) {
    boot = itsBoot;
    hardware = itsHardware;
    kernelBegan = itsKernel;
    bootBegan = now
}

active proctype Machines() {
    if
    :: d_step { copy() }
       if
       :: d_step { printf("a machine with the same hardware id boots from it\n"); begin(ANOTHER, THE_SAME, now) }
       :: d_step { printf("a container starts from it beside the original\n"); begin(ANOTHER, THE_SAME, 0) }
       :: d_step { printf("an agent starts from it in the original's boot\n"); begin(THE_SAME, THE_SAME, 0); bootBegan = 0 }
       fi
    :: d_step { printf("another machine boots\n"); begin(ANOTHER, ANOTHER, now) }
       d_step { copy() }
    fi;
    started = true
}

#ifndef WITHOUT_COUNTING_FROM_THE_FIRST_PROCESS
#define BEGAN bootBegan
#else
#define BEGAN kernelBegan
#endif
#ifndef WITHOUT_COUNTING_FROM_THE_ENTRY
#define SINCE (boot == THE_SAME -> copiedAt : BEGAN)
#else
#define SINCE BEGAN
#endif
#ifndef WITHOUT_THE_SAME_HARDWARE
#define IS_ITS_OWN (hardware == THE_SAME)
#else
#define IS_ITS_OWN true
#endif
#ifndef WITHOUT_THE_BEAT_IN_THE_LOGBOOK
#define IS_LOGGED (found == copied)
#else
#define IS_LOGGED (copied > 0)
#endif
#ifndef WITHOUT_A_LEASE_SINCE_THE_BOOT
#define IS_OVER (now - stood >= SINCE + LEASE)
#else
#define IS_OVER true
#endif
#ifndef WITHOUT_LEAVING_RIDERS_TO_WARDENS
#define MAY_RIDE foundRiding
#else
#define MAY_RIDE false
#endif

active proctype Successor() {
end:
    do
    :: d_step { started && sealOn == 0 -> printf("successor reads beat %d\n", stored); found = stored; foundRiding = storedRiding }
    :: d_step {
        found > 0 && sealOn == 0 && IS_LOGGED && IS_ITS_OWN && IS_OVER && !MAY_RIDE;
        printf("successor sends the seal\n");
        sealOn = found
    }
    od
}
