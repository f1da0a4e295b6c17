// The application "other", which has a key of its own and no associations. It tries that key under the name "check",
// and then its own name on associations of "check". Exits with 1 if it got in, and with 2 if it could not even try.
// Whether its sends and aborts had any effect is for the records to show.
//   intruder endpoint= key= associations=ID,ID...
#include <hitless/hitless.h>

#include <sstream>

#include "common.h"

namespace {

hitless_client* Open(const char* application) {
  const std::string endpoint = Option("endpoint"), key = Option("key");
  const char* endpoints[] = {endpoint.c_str()};
  const hitless_options options{.size = sizeof options,
                                .application = application,
                                .endpoints = endpoints,
                                .endpoint_count = 1,
                                .key_file = key.c_str(),
                                .pair = "site"};
  char error[256];
  hitless_client* client = hitless_open(&options, error, sizeof error);
  if (!client) puts(error), exit(2);
  return client;
}

// Gives the first event of these two types, or null after a second.
const hitless_event* Await(hitless_client* client, hitless_event_type one, hitless_event_type other) {
  for (const uint64_t end = Now() + 1000000000; Now() < end; usleep(1000))
    if (hitless_receive(client, 1, 0))
      if (const hitless_event* e = hitless_event_at(client, 0); e->type == one || e->type == other) return e;
  return nullptr;
}

}  // namespace

int main(int, char** argv) {
  arguments = argv;
  // One that is let in while another owns the mailbox waits in silence, as a twin does.
  const hitless_event* answer = Await(Open("check"), HITLESS_REFUSED, HITLESS_RESUMED);
  if (!answer || answer->type != HITLESS_REFUSED) return puts("was not refused under another's name"), 1;

  hitless_client* client = Open("other");
  answer = Await(client, HITLESS_REFUSED, HITLESS_RESUMED);
  if (!answer || answer->type != HITLESS_RESUMED) return puts("could not attach under its own name"), 2;
  if (answer->association_count) return puts("was told of another's associations"), 1;
  std::istringstream ids(Option("associations"));
  for (std::string id; getline(ids, id, ',');) {
    const std::string payload = MakeMessage(1, Now(), 100);
    const hitless_message message{std::stoull(id), 0, payload.data(), payload.size()};
    hitless_send(client, &message, 0, nullptr);
    hitless_abort(client, message.association, nullptr);
  }
  if (Await(client, HITLESS_MESSAGE, HITLESS_UP)) return puts("got another's events"), 1;
}
