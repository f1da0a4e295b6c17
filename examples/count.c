/* Answers each message with its number within its association, as text. The count is kept in that association's
 * checkpoint, and one commit consumes the message, sends the answer and stores the count. So start as many of these
 * workers as you like, and kill any at any time: no peer sees a number twice, or misses one.
 *
 *   hitless-count-c APPLICATION KEY_FILE ENDPOINT... */

#include <hitless/hitless.h>
#include <inttypes.h>
#include <search.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

typedef struct {
  uint64_t association;
  uint64_t count;
} Counter;

/* A peer that acknowledges nothing for this long has stopped reading. */
enum { kPatienceMs = 4000, kLookEveryMs = 100 };

static void* counters; /* a tree of them */

static int Compare(const void* a, const void* b) { return memcmp(a, b, sizeof(uint64_t)); }

static Counter* CounterOf(uint64_t association) {
  Counter** const found = tfind(&association, &counters, Compare);
  if (found) return *found;
  Counter* const counter = calloc(1, sizeof *counter);
  if (!counter) abort();
  counter->association = association;
  if (!tsearch(counter, &counters, Compare)) abort();
  return counter;
}

static void Forget(Counter* counter) {
  tdelete(counter, &counters, Compare);
  free(counter);
}

/* What was not committed is void, so all state comes from the checkpoints. */
static void Resume(const hitless_event* resumed) {
  while (counters) Forget(*(Counter**)counters);
  for (size_t i = 0; i < resumed->association_count; ++i) {
    const hitless_progress* const last = &resumed->progress[i];
    if (last->checkpoint_size == sizeof(uint64_t)) {
      memcpy(&CounterOf(last->association)->count, last->checkpoint, sizeof(uint64_t));
    }
  }
  printf("one of %" PRIu32 " workers, with %zu associations\n", resumed->workers, resumed->association_count);
  fflush(stdout);
}

/* One commit for each event is the plainest way. count.py makes one for each batch, which is much faster. */
static void Consume(hitless_client* client, const hitless_event* event) {
  char text[24];
  hitless_progress progress = {.association = event->association, .through = event->sequence};
  hitless_message answer = {.association = event->association, .payload = text};
  size_t sends = 0;
  if (event->type == HITLESS_MESSAGE) {
    Counter* const counter = CounterOf(event->association);
    answer.size = (size_t)snprintf(text, sizeof text, "%" PRIu64, ++counter->count);
    progress.checkpoint = &counter->count;
    progress.checkpoint_size = sizeof counter->count;
    sends = 1;
  }
  /* After HITLESS_NOT_OWNER there is nothing to do: the event comes again, to this worker or another. */
  while (hitless_commit_progress(client, &progress, 1, &answer, sends, NULL, 0, kLookEveryMs, NULL) ==
         HITLESS_QUEUE_FULL) {
    if (hitless_last_error()->stalled_ms < kPatienceMs) continue;
    hitless_abort(client, event->association,
                  NULL); /* It has stopped reading, and must not hold up the others for ever. */
  }
  if (event->type == HITLESS_DOWN) Forget(CounterOf(event->association));
}

/* Its associations are gone, so nothing can be answered. A real application would store the messages, drop any whose
 * name it has stored before, and read a large spool a little at a time, as echo.c does. */
static void ReadSpool(hitless_client* client) {
  size_t messages = 0;
  size_t count = 0;
  hitless_status status;
  while ((status = hitless_read_spool(client, 256, -1, &count)) == HITLESS_OK) {
    for (size_t i = 0; i < count; ++i) messages += hitless_event_at(client, i)->type == HITLESS_MESSAGE;
  }
  if (status != HITLESS_END_OF_SPOOL && status != HITLESS_SPOOL_DAMAGED) return; /* It will be announced again. */
  fprintf(stderr, "%zu messages of a spool were not answered\n", messages);
  hitless_release_spool(client, 0);
}

int main(int argc, const char** argv) {
  if (argc < 4) {
    fprintf(stderr, "usage: %s APPLICATION KEY_FILE ENDPOINT...\n", argv[0]);
    return 2;
  }
  const hitless_options options = {.size = sizeof options,
                                   .application = argv[1],
                                   .key_file = argv[2],
                                   .endpoints = argv + 3,
                                   .endpoint_count = (size_t)argc - 3,
                                   .flags = HITLESS_WORKER};
  char error[256];
  hitless_client* client = hitless_open(&options, error, sizeof error);
  if (!client) {
    fprintf(stderr, "%s\n", error);
    return 1;
  }

  for (;;) {
    const size_t count = hitless_receive(client, 256, -1);
    int has_spool = 0;
    for (size_t i = 0; i < count; ++i) {
      const hitless_event* const event = hitless_event_at(client, i);
      if (event->type == HITLESS_RESUMED) {
        Resume(event);
      } else if (event->type == HITLESS_SPOOLED) {
        has_spool = 1;
      } else if (event->type == HITLESS_REFUSED) {
        fprintf(stderr, "%s: %s\n", event->endpoint, event->refusal);
      } else if (event->type == HITLESS_REACHABILITY && !(event->flags & HITLESS_REACHABLE)) {
        fprintf(stderr, "no gateway can be reached: %s\n", event->refusal);
      } else if (event->sequence != 0) {
        Consume(client, event);
      }
    }
    if (has_spool) ReadSpool(client); /* It takes the place of the batch. */
  }
}
