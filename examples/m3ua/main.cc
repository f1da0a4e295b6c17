// An M3UA endpoint that stays active, and answers each message once, through the loss of the machine that it runs on.
// Run one on each machine of the pair, and give the gateway a [[dial]] for each signalling gateway.
//
//   hitless-m3ua ROUTING_CONTEXT APPLICATION KEY_FILE ENDPOINT...

#include <hitless/client.h>

#include <iostream>

#include "asp.h"

using namespace hitless::client;

namespace {

void Handle(const Event& event, uint32_t routing_context, m3ua::Asp& asp) {
  if (const auto* message = event.As<Message>()) {
    asp.OnMessage(*message);
  } else if (const auto* up = event.As<Up>()) {
    asp.OnUp(*up);
  } else if (const auto* down = event.As<Down>()) {
    asp.OnDown(down->association);
  } else if (const auto* resumed = event.As<Resumed>()) {
    asp = m3ua::Asp(routing_context, resumed->checkpoint);
    std::cout << "resumed with " << asp.active_links() << " active, after message " << asp.served() << std::endl;
  } else if (const auto* refused = event.As<Refused>()) {
    std::cerr << refused->endpoint << ": " << refused->reason << '\n';
  } else if (const auto* news = event.As<Reachability>()) {
    std::cerr << (news->reachable ? "the gateway can be reached again" : "no gateway can be reached: ") << news->reason
              << '\n';
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 5) {
    std::cerr << "usage: " << argv[0] << " ROUTING_CONTEXT APPLICATION KEY_FILE ENDPOINT...\n";
    return 2;
  }
  const auto routing_context = static_cast<uint32_t>(std::strtoul(argv[1], nullptr, 10));
  const Options options{
      .application = argv[2], .endpoints = {argv + 4, argv + argc}, .key_file = argv[3], .auto_commit = false};
  std::string error;
  const std::unique_ptr<Client> client = Client::Open(options, error);
  if (!client) {
    std::cerr << error << '\n';
    return 1;
  }

  m3ua::Asp asp(routing_context, {});
  for (std::vector<Event> events; client->Receive(events, kForever, /*limit=*/256);) {
    for (const Event& event : events) Handle(event, routing_context, asp);
    const std::vector<Message> output = asp.TakeOutput();
    std::vector<Outgoing> sends;
    for (const Message& message : output) sends.push_back(message.AsOutgoing());
    // What was consumed, what it caused and the state that it led to: all three or none.
    const Result result = client->Commit(sends, asp.Checkpoint(), kForever);
    if (!result && result.status != Status::kNotOwner) {
      std::cerr << Describe(result.status) << '\n';
      return 1;
    }
  }
}
