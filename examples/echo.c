/* Sends every message back, from an event loop of its own. The library commits for it, so a takeover is invisible;
 * but if this process dies, its successor may echo the last few messages again.
 *
 *   hitless-echo-c APPLICATION KEY_FILE ENDPOINT... */

#include <hitless/hitless.h>
#include <poll.h>
#include <stdio.h>

/* It never waits for one peer, which would stop all the others. The simplest thing to do about a peer that has let its
 * whole send buffer fill is to abort it; echo.cc shows how to be patient. */
static hitless_status Echo(hitless_client* client, const hitless_message* message) {
  hitless_status status = hitless_send(client, message, 0, NULL);
  while (status == HITLESS_QUEUE_FULL && hitless_full_association() == 0)
    status = hitless_send(client, message, 10, NULL);
  if (status == HITLESS_QUEUE_FULL) hitless_abort(client, message->association, NULL);
  return status;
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
  char error[256];
  hitless_client* client = hitless_open(&options, error, sizeof error);
  if (!client) {
    fprintf(stderr, "%s\n", error);
    return 1;
  }

  struct pollfd watched = {.fd = hitless_descriptor(client), .events = POLLIN};
  while (poll(&watched, 1, -1) > 0) {
    const size_t count = hitless_receive(client, 256, 0);
    for (size_t i = 0; i < count; ++i) Handle(client, hitless_event_at(client, i));
  }
  hitless_finish(client, 1000);
  hitless_close(client);
  return 0;
}
