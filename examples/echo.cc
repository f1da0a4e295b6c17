// Sends every message back, exactly once: even if this process is killed and restarted, or replaced by a twin.
//
//   hitless-echo APPLICATION KEY_FILE ENDPOINT...

#include <hitless/client.h>

#include <iostream>
#include <map>

using namespace hitless::client;

int main(int argc, char** argv) {
  if (argc < 4) {
    std::cerr << "usage: " << argv[0] << " APPLICATION KEY_FILE ENDPOINT...\n";
    return 2;
  }
  const Options options{
      .application = argv[1], .endpoints = {argv + 3, argv + argc}, .key_file = argv[2], .auto_commit = false};
  std::string error;
  const std::unique_ptr<Client> client = Client::Open(options, error);
  if (!client) {
    std::cerr << error << '\n';
    return 1;
  }

  std::map<Association, uint16_t> streams;  // a peer may take fewer than it sends on
  for (std::vector<Event> events; client->Receive(events);) {
    std::vector<Outgoing> echoes;
    for (const Event& event : events) {
      if (const auto* message = event.As<Message>()) {
        echoes.push_back(message->AsOutgoing());
        echoes.back().stream %= streams.at(message->association);
      } else if (const auto* up = event.As<Up>()) {
        streams[up->association] = up->outbound_streams;
      } else if (const auto* down = event.As<Down>()) {
        streams.erase(down->association);
      } else if (const auto* resumed = event.As<Resumed>()) {
        streams.clear();
        for (const Up& inherited : resumed->associations) streams[inherited.association] = inherited.outbound_streams;
        std::cout << "serving, with " << streams.size() << " associations up" << std::endl;
      } else if (const auto* refused = event.As<Refused>()) {
        std::cerr << refused->endpoint << ": " << refused->reason << '\n';
      }
    }
    // The messages are consumed and their echoes accepted in one step. If a twin has taken over, it does them instead.
    const Result result = client->Commit(echoes, std::nullopt, kForever);
    if (!result && result.status != Status::kNotOwner) {
      std::cerr << Describe(result.status) << '\n';
      return 1;
    }
  }
}
