// Sends every message back, exactly once: even if this process is killed and restarted, or replaced by a twin.
//
//   hitless-echo APPLICATION KEY_FILE ENDPOINT...
//
// It never waits for one peer. The echoes for a peer that has stopped reading wait in this process, and the checkpoint
// lists such peers. If the process dies, its successor aborts them, so that none misses a message without knowing.

#include <hitless/client.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <iostream>
#include <map>
#include <thread>

using namespace hitless::client;
using namespace std::chrono_literals;

// The echoes that their associations have had no room for.
class Backlog {
 public:
  bool Has(Association association) const { return queues_.contains(association); }
  void Open(Association association) { queues_[association]; }

  void Add(const Message& echo) {
    Queue& queue = queues_[echo.association];
    queue.bytes += CostOf(echo);
    bytes_ += CostOf(echo);
    queue.echoes.push_back(echo);
  }

  void SendWhatFits(Client& client) {
    for (auto& [association, queue] : queues_) {
      for (; !queue.echoes.empty(); queue.echoes.pop_front()) {
        if (client.Send(queue.echoes.front().AsOutgoing()).status == Status::kQueueFull) break;
        queue.bytes -= CostOf(queue.echoes.front());
        bytes_ -= CostOf(queue.echoes.front());
      }
    }
    std::erase_if(queues_, [](const auto& entry) { return entry.second.echoes.empty(); });
  }

  // Gives up on the peers that are furthest behind, if there is too much.
  void Limit(Client& client) {
    while (bytes_ > kMostBytes || queues_.size() * sizeof(Association) > kMaxCheckpointSize) {
      const Association worst =
          std::ranges::max_element(queues_, {}, [](auto& entry) { return entry.second.bytes; })->first;
      while (client.Abort(worst).status == Status::kQueueFull) std::this_thread::sleep_for(1ms);
      bytes_ -= queues_.extract(worst).mapped().bytes;
    }
  }

  std::vector<uint8_t> Checkpoint() const {
    std::vector<uint8_t> checkpoint;
    for (const auto& [association, queue] : queues_) {
      const auto* const bytes = reinterpret_cast<const uint8_t*>(&association);
      checkpoint.insert(checkpoint.end(), bytes, bytes + sizeof association);
    }
    return checkpoint;
  }

  static void AbortThoseIn(const std::vector<uint8_t>& checkpoint, Client& client) {
    for (size_t at = 0; at + sizeof(Association) <= checkpoint.size(); at += sizeof(Association)) {
      Association association;
      std::memcpy(&association, &checkpoint[at], sizeof association);
      std::ignore = client.Abort(association);
    }
  }

 private:
  static constexpr size_t kMostBytes = 256 << 20;
  struct Queue {
    std::deque<Message> echoes;
    size_t bytes = 0;
  };
  static size_t CostOf(const Message& echo) { return sizeof echo + echo.payload.size(); }

  std::map<Association, Queue> queues_;
  size_t bytes_ = 0;
};

// The messages are consumed and their echoes accepted in one step. If a twin has taken over, it does them instead.
Status Commit(Client& client, std::vector<Message>& echoes, Backlog& backlog) {
  for (auto timeout = 0ms;;) {
    for (const Message& echo : echoes) {
      if (backlog.Has(echo.association)) backlog.Add(echo);
    }
    std::erase_if(echoes, [&](const Message& echo) { return backlog.Has(echo.association); });
    backlog.Limit(client);
    std::vector<Outgoing> sends;
    for (const Message& echo : echoes) sends.push_back(echo.AsOutgoing());
    const Result result = client.Commit(sends, backlog.Checkpoint(), timeout);
    if (result.status != Status::kQueueFull) return result.status;
    if (result.full != 0) backlog.Open(result.full);
    timeout = result.full != 0 ? 0ms : 10ms;  // The library as a whole is worth waiting for.
  }
}

// The spool's associations are gone, so nothing can be echoed. A real application would store the messages, and drop
// any whose name it has stored before. It would also read a large spool a little at a time, as echo.c does.
void ReadSpool(Client& client) {
  size_t messages = 0;
  Status status;
  for (std::vector<Event> events; (status = client.ReadSpool(events)) == Status::kOk;) {
    messages += std::ranges::count_if(events, [](const Event& event) { return event.As<Message>() != nullptr; });
  }
  if (status != Status::kEndOfSpool && status != Status::kSpoolDamaged) return;  // It will be announced again.
  std::cerr << messages << " messages of a spool were not echoed\n";
  client.ReleaseSpool();
}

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
  Backlog backlog;
  for (std::vector<Event> events; client->Receive(events);) {
    std::vector<Message> echoes;
    for (Event& event : events) {
      if (auto* message = std::get_if<Message>(&event.what)) {
        message->stream %= streams.at(message->association);
        echoes.push_back(std::move(*message));
      } else if (const auto* up = event.As<Up>()) {
        streams[up->association] = up->outbound_streams;
      } else if (const auto* down = event.As<Down>()) {
        streams.erase(down->association);
      } else if (const auto* resumed = event.As<Resumed>()) {
        streams.clear();
        backlog = {};
        Backlog::AbortThoseIn(resumed->checkpoint, *client);
        for (const Up& inherited : resumed->associations) streams[inherited.association] = inherited.outbound_streams;
        std::cout << "serving, with " << streams.size() << " associations up" << std::endl;
      } else if (event.As<Spooled>()) {
        ReadSpool(*client);
      } else if (const auto* waits = event.As<SpoolWaits>()) {
        std::cerr << waits->reason << '\n';
      } else if (const auto* refused = event.As<Refused>()) {
        std::cerr << refused->endpoint << ": " << refused->reason << '\n';
      } else if (const auto* news = event.As<Reachability>()) {
        std::cerr << (news->reachable ? "the gateway can be reached again" : "no gateway can be reached: ")
                  << news->reason << '\n';
      }
    }
    backlog.SendWhatFits(*client);
    if (const Status status = Commit(*client, echoes, backlog); status != Status::kOk && status != Status::kNotOwner) {
      std::cerr << Describe(status) << '\n';
      return 1;
    }
  }
}
