// An M3UA endpoint that stays active, and answers each message once, through the loss of the machine that it runs on.
// Run one on each machine of the pair, and give the gateway a [[dial]] for each signalling gateway.
//
//   hitless-m3ua ROUTING_CONTEXT APPLICATION KEY_FILE ENDPOINT...

#include <hitless/client.h>

#include <deque>
#include <iostream>

#include "asp.h"

using namespace hitless::client;

namespace {

// The events of each link that no commit has consumed. A link's receive window bounds its own.
using Waiting = std::map<Association, std::deque<Event>>;

// Serves a link's oldest events, or none if it has no room for the answers. Then only that link waits, for Writable.
Result ServeSome(Client& client, Association link, std::deque<Event>& events, m3ua::Asp& asp) {
  constexpr ptrdiff_t kEventsInCommit = 32;  // Their answers fit one, at 64 KiB each.
  const auto end = events.begin() + std::min(std::ssize(events), kEventsInCommit);
  m3ua::Asp next = asp;
  for (auto event = events.begin(); event != end; ++event) {
    if (const auto* message = event->As<Message>()) next.OnMessage(*message);
    if (const auto* up = event->As<Up>(); up && !next.OnUp(*up)) std::ignore = client.Abort(link);
    if (event->As<Down>()) next.OnDown(link);
  }
  const std::vector<Message> output = next.TakeOutput();
  std::vector<Outgoing> sends;
  for (const Message& message : output) sends.push_back(message.AsOutgoing());
  // What was consumed, what it caused and the state that it led to: all three or none.
  const Progress progress{link, end[-1].sequence};
  const Result result = client.CommitProgress({&progress, 1}, sends, next.Checkpoint());
  if (result) {
    asp = std::move(next);
    events.erase(events.begin(), end);
  }
  return result;
}

void OnNews(const Event& event, uint32_t routing_context, m3ua::Asp& asp, Waiting& waiting) {
  if (const auto* resumed = event.As<Resumed>()) {
    waiting.clear();
    asp = m3ua::Asp(routing_context, resumed->checkpoint);
    std::cout << "resumed with " << asp.active_links() << " active, after message " << asp.served() << std::endl;
  } else if (const auto* spooled = event.As<Spooled>()) {
    std::cerr << "A SPOOL WAITS, with up to " << spooled->messages
              << " messages of links that have gone. This example reads none: see `hitless spool export`.\n";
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
      .application = argv[2], .endpoints = {argv + 4, argv + argc}, .key_file = argv[3], .per_association = true};
  std::string error;
  const std::unique_ptr<Client> client = Client::Open(options, error);
  if (!client) {
    std::cerr << error << '\n';
    return 1;
  }

  m3ua::Asp asp(routing_context, {});
  Waiting waiting;
  for (std::vector<Event> events; client->Receive(events);) {
    for (Event& event : events) {
      if (event.As<Resumed>() || event.sequence == 0) {
        OnNews(event, routing_context, asp, waiting);
      } else {
        waiting[event.association()].push_back(std::move(event));
      }
    }
    for (auto& [link, queue] : waiting) {
      Result result;
      while (result && !queue.empty()) result = ServeSome(*client, link, queue, asp);
      if (result.status == Status::kInvalid) {
        std::cerr << Describe(result.status) << '\n';
        return 1;
      }
    }
    std::erase_if(waiting, [](const auto& entry) { return entry.second.empty(); });
  }
}
