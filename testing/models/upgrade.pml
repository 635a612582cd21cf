/*
 * An agent hands its incarnation to a new process (Succession, Rest). At most one of them acts, and a sealed incarnation never serves.
 *
 * Either process may die at any step, or stall there for ever, and the old one may give up at any moment. Beats state leases of any
 * length, and land late. The retired process lets replies leave for as long as the new one last told it.
 *
 * As in lease.pml no step is forced, and instants are kept as ticks left. testing/models/check sets the size:
 *   HIGH  the longest lease that a beat may state, in ticks
 */

#define fall(n)   n = (n > 0 -> n - 1 : 0)
#define max(a, b) (a > b -> a : b)
#define OLD 0
#define NEW 1

mtype = { STANDING_BY, ACCEPTED, ACTING, PAUSED, RETIRED, DEAD };

mtype phase[2];
byte until[2];
bool obeysWitnesses[2];
bool sending[2];
bool stateSent;
bool commitSent;
byte savedUntil;

/* Each process's beat in flight. A lease counts from the sending. */
byte flying[2];
byte flyingLease[2];
bool flyingWitnessed[2];
bool landed[2];

/* The bucket, and the witnesses. They withdraw once they have stopped whichever process asks them. */
byte stored;
bool storedWitnessed;
bool withdrawn;
bool sealed;

#define serves(p) (phase[p] != DEAD && until[p] > 0 && !(obeysWitnesses[p] && withdrawn))

#ifdef WITHOUT_SETTLED_BEATS_AT_REST
#define settled true
#else
#define settled (!sending[OLD])
#endif

#ifdef WITHOUT_STANDING_DOWN
#define stoodDown true
#else
#define stoodDown (!acknowledgedWitnessed)
#endif
bool acknowledgedWitnessed;

inline send(p, lease, witnessed) {
  sending[p] = true;
  flyingLease[p] = max(lease, until[p]);
  flying[p] = flyingLease[p];
  flyingWitnessed[p] = witnessed;
  obeysWitnesses[p] = obeysWitnesses[p] || witnessed
}

inline beats(p) {
  if
  :: phase[p] == ACTING && !sending[p] -> send(p, 1, false)
  :: phase[p] == ACTING && !sending[p] -> send(p, HIGH, false)
  :: phase[p] == ACTING && !sending[p] && p == OLD -> send(p, HIGH, true)
  :: sending[p] && !landed[p] && !sealed ->
     landed[p] = true; stored = flyingLease[p]; storedWitnessed = flyingWitnessed[p]
  :: phase[p] == ACTING && landed[p] ->
     until[p] = max(until[p], flying[p]);
     obeysWitnesses[p] = flyingWitnessed[p];
     acknowledgedWitnessed = flyingWitnessed[p];
     sending[p] = false; landed[p] = false; flying[p] = 0
  :: phase[p] = DEAD
  fi
}

init {
  d_step { phase[OLD] = ACTING; phase[NEW] = STANDING_BY };
  do
  :: atomic {
       if
       :: fall(until[OLD]); fall(until[NEW]); fall(flying[OLD]); fall(flying[NEW]); fall(savedUntil); fall(stored)
       :: beats(OLD)
       :: beats(NEW)
       :: withdrawn = true
       :: stored == 0 || (storedWitnessed && withdrawn) -> sealed = true

       :: phase[OLD] == ACTING && !stateSent && settled && stoodDown ->
          phase[OLD] = PAUSED; stateSent = true; savedUntil = until[OLD]
       :: phase[NEW] == STANDING_BY && stateSent -> phase[NEW] = ACCEPTED
       :: phase[OLD] == PAUSED && phase[NEW] != STANDING_BY -> phase[OLD] = RETIRED; commitSent = true
       /* It gives up. The kill that goes with that may take any time. */
       :: phase[OLD] == PAUSED -> phase[OLD] = ACTING
#ifdef WITHOUT_RETIRING_FOR_GOOD
       :: phase[OLD] == RETIRED -> phase[OLD] = ACTING
#endif
#ifdef WITHOUT_AWAITING_THE_COMMIT
       :: phase[NEW] == ACCEPTED ->
#else
       :: phase[NEW] == ACCEPTED && commitSent ->
#endif
          phase[NEW] = ACTING;
#ifndef WITHOUT_INHERITING_THE_PROMISE
          until[NEW] = savedUntil
#endif
       :: phase[OLD] == RETIRED && phase[NEW] == ACTING -> until[OLD] = max(until[OLD], until[NEW])
       fi;
       assert(!((phase[OLD] == ACTING || phase[OLD] == PAUSED) && phase[NEW] == ACTING));
       assert(!(sealed && (serves(OLD) || serves(NEW))))
     }
  od
}
