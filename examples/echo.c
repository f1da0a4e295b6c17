/* Sends every message back, from an event loop of its own. The library commits for it, so a takeover is invisible;
 * but if this process dies, its successor may echo the last few messages again. SIGTERM and SIGINT end it cleanly.
 *
 *   hitless-echo-c APPLICATION KEY_FILE ENDPOINT... */

#include <hitless/hitless.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <sys/signalfd.h>

/* A peer that acknowledges nothing for this long has stopped reading. */
enum { kPatienceMs = 4000, kLookEveryMs = 100 };

/* While it waits for one peer, all the others wait too. So it aborts one that has stopped reading. echo.cc shows how
 * to do neither. */
static hitless_status Echo(hitless_client* client, const hitless_message* message) {
  hitless_status status = hitless_send(client, message, kLookEveryMs, NULL);
  while (status == HITLESS_QUEUE_FULL && hitless_last_error()->stalled_ms < kPatienceMs)
    status = hitless_send(client, message, kLookEveryMs, NULL);
  if (status == HITLESS_QUEUE_FULL) hitless_abort(client, message->association, NULL);
  return status;
}

static int spool_is_open;
static size_t spooled_messages;

/* Reads some of the spool, between the live events, and returns whether more may be ready. Its associations are gone,
 * so nothing can be echoed. A real application would store the messages, and drop any whose name it has stored before.
 */
static int ReadSpool(hitless_client* client) {
  size_t count = 0;
  const hitless_status status = hitless_read_spool(client, 256, 0, &count);
  for (size_t i = 0; i < count; ++i) spooled_messages += hitless_event_at(client, i)->type == HITLESS_MESSAGE;
  if (status == HITLESS_END_OF_SPOOL || status == HITLESS_SPOOL_DAMAGED) {
    fprintf(stderr, "%zu messages of a spool were not echoed\n", spooled_messages);
    spooled_messages = 0;
    hitless_release_spool(client, 0);
  }
  spool_is_open = status == HITLESS_OK || status == HITLESS_TIMED_OUT; /* After that, the descriptor wakes us. */
  return status == HITLESS_OK;
}

static void Handle(hitless_client* client, const hitless_event* event) {
  if (event->type == HITLESS_MESSAGE) {
    const hitless_status status = Echo(client, &event->message);
    if (status != HITLESS_OK) fprintf(stderr, "not echoed: %s\n", hitless_describe(status));
  } else if (event->type == HITLESS_SEND_FAILED) {
    fprintf(stderr, "an echo of %zu bytes failed\n", event->message.size);
  } else if (event->type == HITLESS_RESUMED) {
    printf("serving, with %zu associations up\n", event->association_count);
    fflush(stdout);
  } else if (event->type == HITLESS_SPOOLED) {
    spool_is_open = 1;
  } else if (event->type == HITLESS_SPOOL_WAITS) {
    fprintf(stderr, "%s\n", event->refusal);
  } else if (event->type == HITLESS_REFUSED) {
    fprintf(stderr, "%s: %s\n", event->endpoint, event->refusal);
  } else if (event->type == HITLESS_REACHABILITY) {
    const int reachable = event->flags & HITLESS_REACHABLE;
    fprintf(stderr, "%s%s\n",
            reachable ? "the gateway can be reached again" : "no gateway can be reached: ", event->refusal);
  }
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
                                   .endpoint_count = (size_t)argc - 3};
  sigset_t stop;
  sigemptyset(&stop);
  sigaddset(&stop, SIGTERM);
  sigaddset(&stop, SIGINT);
  sigprocmask(SIG_BLOCK, &stop, NULL);

  char error[256];
  hitless_client* client = hitless_open(&options, error, sizeof error);
  if (!client) {
    fprintf(stderr, "%s\n", error);
    return 1;
  }

  struct pollfd watched[] = {{.fd = signalfd(-1, &stop, 0), .events = POLLIN},
                             {.fd = hitless_descriptor(client), .events = POLLIN}};
  for (int busy = 0; poll(watched, 2, busy ? 0 : -1) >= 0 && !watched[0].revents;
       busy = spool_is_open && ReadSpool(client)) {
    const size_t count = hitless_receive(client, 256, 0);
    for (size_t i = 0; i < count; ++i) Handle(client, hitless_event_at(client, i));
  }
  hitless_commit(client, NULL, 0, NULL, 0, kPatienceMs, NULL); /* The last batch is dealt with. */
  hitless_finish(client, kPatienceMs);
  hitless_close(client);
  return 0;
}
